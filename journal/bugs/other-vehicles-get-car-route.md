# A pedestrian got a car's route along a motorway

- **Found by** an outside test of routing, by a model.
- **How it showed.** Profiles such as `pedestrian`, `Foot` and `cycling-regular` got `Ok`.
- **Cause.** Only eight exact names in lower case were refused.
- **Fix.** A name is refused if it holds the stem of another vehicle, in any letter case. A list of allowed names would break the clients that send any name, as OSRM lets them.
- **Cost.** A vehicle whose name is not in English still gets the car.
- **Test.** `OsrmTest.aRefusalHasOsrmsCode` and `aProfileThatNamesNoOtherVehicleIsACars`.
