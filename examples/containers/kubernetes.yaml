# Three nodes. docs/containers.md has the steps, and says how far this file has been tested.

apiVersion: v1
kind: Service
metadata:
  name: blackboard
spec:
  clusterIP: None
  # Nodes must find each other before any of them can be ready.
  publishNotReadyAddresses: true
  selector: { app: blackboard }
  ports:
    - { name: peers, port: 7100 }
    - { name: https, port: 7101 }
---
apiVersion: v1
kind: Service
metadata:
  name: blackboard-http
spec:
  selector: { app: blackboard }
  ports:
    - { name: https, port: 7101 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: blackboard
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: blackboard }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: blackboard
spec:
  serviceName: blackboard
  replicas: 3
  # No pod is ready without a majority, so pods that started in order would wait for ever.
  podManagementPolicy: Parallel
  # With that policy, a rolling update may stop a pod while another is down. An eviction never does.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: blackboard }
  template:
    metadata:
      labels: { app: blackboard }
    spec:
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        # Otherwise each start would make the data files readable by the group.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      # The cluster takes each pod for a machine of its own.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: blackboard }
      containers:
        - name: node
          image: blackboard
          args:
            - node
            - --data=/var/lib/blackboard/data
            - --listen=0.0.0.0:7100
            - --http=0.0.0.0:7101
            - --advertise=$(POD).$(DOMAIN):7100
            - --join=$(BLACKBOARD_CLUSTER)
            - --cores=$(CORES)
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: CORES
              valueFrom: { resourceFieldRef: { resource: requests.cpu } }
            - name: DOMAIN
              value: blackboard.$(NAMESPACE).svc.cluster.local
            - name: BLACKBOARD_CLUSTER
              value: blackboard-0.$(DOMAIN):7100,blackboard-1.$(DOMAIN):7100,blackboard-2.$(DOMAIN):7100
            - name: BLACKBOARD_CREDENTIALS
              value: /etc/blackboard
          ports:
            - { name: peers, containerPort: 7100 }
            - { name: https, containerPort: 7101 }
          # The heap follows the memory's limit. A limit on CPU would pause the node, so it has none.
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          readinessProbe:
            httpGet: { path: /ready, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 3
          # It also passes while the node reads its folder or waits for the others, however long.
          livenessProbe:
            httpGet: { path: /health, port: https, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 12
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/blackboard }
            - { name: credentials, mountPath: /etc/blackboard, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: credentials
          secret: { secretName: blackboard }
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 20Gi }
