# A rollout could stop a second pod

Found by reading Kubernetes' issues 119234 and 96218; nothing ran on Kubernetes. With `podManagementPolicy: Parallel`, older controllers ignore `minReadySeconds`, and a rolling update does not wait for an unready pod with a lower number. One failure during a rollout could so stop two nodes of three.

`OrderedReady` is no way out, since no pod is ready without a majority. The gate `MaxUnavailableStatefulSet` is not ours to turn on. A pod cannot refuse to stop.
Evictions obey the disruption budget, which counts every pod, so the manifest now has `OnDelete` and the manual evicts the pods in turn. That loop has not run on Kubernetes either.
