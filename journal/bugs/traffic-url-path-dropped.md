# Traffic for one map was saved in another

- **Found by** an outside test against real feeds and proxies, by a model.
- **How it showed.** `meridian traffic --url http://proxy/staging` closed a road on the map that the proxy served at its root.
- **Cause.** `URI.resolve` with a target that begins with a slash replaces the whole path.
- **Fix.** Every request goes under the URL's path, also the benchmark's, which writes its own. A URL with a query is refused, since that would be dropped too.
- **Cost.** A URL that ended in `/v1/traffic` by mistake now gets 404.
- **Test.** `ServiceClientTest`.
