# Parts of OSRM's API were refused

- **Found by** a model that read OSRM's `docs/http.md` beside Meridian's manual.
- **How it showed.** `overview=by_legs`, `nearest` for several coordinates and `POST` were refused. A 404 or a 405 had no `code`.
- **Fix.** `JsonBody` turns a body into the words of its URL, so both forms pass the same checks. The code is now added where any refusal is written, so those of the guard and of a body's limit have one too.
- **Test.** `OsrmTest`, and `EveryRouteTest` for the memory of large bodies.
