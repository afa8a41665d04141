# A late vehicle's next trip left on time

- **Who found it.** A reader of an earlier fix, a model.
- **How it showed.** With ten minutes' delay on a trip whose riders stay seated, they got no journey, and others were offered the next trip before its vehicle had arrived.
- **Cause.** A report changed only its own trip.
- **Fix.** `LateVehicles` delays the following trips by what the layovers do not absorb. Any report on those outranks that, since the vehicle may have been swapped. Timed transfers are left alone: the specification gives no longest wait, and a guess that a train waits would make everybody else miss it if it does not.
- **Test.** `LiveReportsTest.aLateVehicleBeginsItsNextTripsLateUnlessAReportSaysOtherwise`. The model of `RandomJourneysTest` now passes delays on too.
- **Cost.** A little work for each report on such a trip. It stops after 32 trips, and at trips of `frequencies.txt`.
