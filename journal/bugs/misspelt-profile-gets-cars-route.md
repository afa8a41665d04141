# A misspelt profile got the car's route

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** `/route/v1/lkw/` and `/route/v1/van2/` answered `Ok`, with a route that a truck may not drive.
- **Cause.** OSRM ignores the name, so every name that was not an English word for another vehicle meant the car.
- **Fix.** Once a second profile is loaded, only words for a car, and placeholders such as `default`, mean the car. Refusing only near misses would have let `lkw` pass.
- **Test.** `ProfilesTest.aStrangeNameMeansTheCarOnlyWhileNothingElseIsLoaded`.
- **Cost.** A client that sends some other word gets 400 from then on, and has to send `driving`.
