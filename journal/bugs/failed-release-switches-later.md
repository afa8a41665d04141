# A release that had failed switched the map later

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** The space filled just after the loader had ordered the switch. The load failed with "no room", and the old map went on answering. Once there was room, the new map was served.
- **Cause.** The rules carry out an order without its loader. A loader that could not withdraw its order reported a plain failure, though the outcome was unknown.
- **Fix.** The loader says when it orders the switch. If it fails after that and cannot confirm that the map was given up, its error says that the switch may still happen. A dead or cut-off loader can withdraw nothing, so the outcome cannot be made certain.
- **Cost.** None.
- **Test.** `FailuresAtASwitchTest.aLoadThatFailsAfterItsOrderDoesNotPassForUndone`.
