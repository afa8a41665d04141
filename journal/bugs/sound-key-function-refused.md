# `deploy` refused a key that hashes a list of enums' names

**Found by** the author of [the check](../what-a-probe-proves.md), a model.

**How it showed.** `colors.stream().map(Color::name).toList().hashCode()` was refused as a hash that differs between processes.

**Cause.** The list's type is erased, so `HiddenHashes` had no proof that it holds only strings.

**Fix.** A stream or an optional is proven if it was mapped by a function whose result is. It stays so through filters, sorting and `toList()`, whose list cannot change.

**Open.** A mutable list of names is still refused, since an enum could be added to it: `tools/known-issues/sound-key-function-refused.py` now collects one.

**Test.** `RefusedProbesTest`, with three more forms to accept and four to refuse.
