# A service with four profiles died as it started

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** With maps of 45 MiB and a heap of up to 1.5 GB, it died of `OutOfMemoryError` once they were cached.
- **Cause.** Each profile's link touched the heap once its cache was full, by holding up to three quarters of it. They did so at the same time.
- **Fix.** Only the car's link does it, for all. It stops when the heap is three quarters full, whoever has filled it, and holds its blocks softly, so that it can end nobody who is reading a map or a timetable meanwhile. A profile that is loaded into a running service touches nothing.
- **Test.** `MapsHeapTest.theHeapIsTouchedOnceForAllProfiles`. A first test started a real service on a small heap, but the crash is a race, and 0.7.0 passed it.
- **Cost.** None.
