# A van obeyed the tags for heavy trucks

- **Who found it.** An outside tester of 0.7.0, a model.
- **How it showed.** The manual's van of 3.5 t avoided `hgv=no`, and took roads that are only for heavy trucks.
- **Cause.** It inherited the truck's access keys, whatever it weighed.
- **Fix.** Up to a rating of 3.5 t, a profile that is like the truck and lists no `access` has `goods` for `hgv`, and of others' bans only the car's.
- **Test.** `ProfileTagsTest.onlyAHeavyTruckObeysTheTagsForThose`.
- **Cost.** A loaded van changes at its next release.
