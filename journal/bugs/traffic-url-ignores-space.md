# `--space` was ignored beside `--url`

- **Found by** an outside test of the clients, by a model.
- **How it showed.** `meridian traffic --url FIRST --space second` saved its rows in the first map, and reported success.
- **Cause.** With a URL, nothing read the option.
- **Fix.** If the option is given, the command asks the service which space it serves, and refuses another.
- **Considered.** Refusing the two options together would break scripts in which they agree.
- **Cost.** One more request, so with `--space` the service must be up when the command starts.
- **Test.** `RolesTest.aFeedThatNamesItsSpaceWritesToNoOther`.
