# A query's map printed `{OPEN=2}`, and had no `OPEN`

- **Found by** an outside test of the Java client, by a model.
- **How it showed.** Look-ups in a query's `Map`, `Set` or `List` found nothing, and an `Optional` threw "Order cannot be cast to Order".
- **Cause.** A query runs in the downloaded program's classes. Its answer was converted by the class that the caller named, and `Map.class` does not name the elements'.
- **Fix.** `Answers` copies any container that holds the program's classes. It finds the caller's beside the question's class, and refuses if there is none. `long.class` now works too.
- **Considered.** An overload that takes the elements' types would leave the plain call wrong.
- **What failed on the way.** The first fix dropped comparators, so a caseless map missed its keys and a priority queue lost its order; and it overlooked `Object[]`. A model that checked the change found both. A copy now keeps the comparator, which is shown the program's classes.
- **Cost.** One walk over an answer that is a container, and a copy if it needs one.
- **Test.** `QueryAnswersTest`.
