# A roundabout's exits went uncounted near a border

- **Found by** a check of the fixes for directions, by a model.
- **How it showed.** A clockwise roundabout lay near two that run the other way, and its exits were misnumbered.
- **Cause.** The new count took the ring's direction from the inferred driving side.
- **Fix.** It takes it from the ring's own arms.
- **Cost.** None.
- **Test.** `RandomJunctionsTest`, where half the rings now run against their driving side.
