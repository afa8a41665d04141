import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.ArrayList;
import java.util.List;

/** A table with indexes, whose rows both clients and a rule change. */
public class Books implements Program {
  static final long BOOKS_A_SHELF = 40;

  record Book(long id, long shelf, long colour, long pages) {}

  record Edit(long number, long id, long colour, long pages) {}

  record Shelf(long shelf) {}

  record Contents(List<Book> indexed, List<Book> keyed) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var books = rules.table(Book.class, ids, Book::id);
    var byPages = books.index().on(Book::shelf).sortedBy(Book::pages);
    books.index().on(Book::colour);

    rules
        .rule("edit", rules.bag(Edit.class, ids, Edit::number))
        .with(books.slot(Edit::id))
        .fire((edit, book, _) ->
            book.set(new Book(edit.id(), edit.id() / BOOKS_A_SHELF, edit.colour(), edit.pages())));

    rules.query(Shelf.class, (asked, snapshot) -> {
      var contents = new Contents(new ArrayList<>(), new ArrayList<>());
      for (Book book : snapshot.find(byPages, asked.shelf())) {
        contents.indexed().add(book);
      }
      for (long place = 0; place < BOOKS_A_SHELF; place++) {
        for (Book book : snapshot.at(books, asked.shelf() * BOOKS_A_SHELF + place)) {
          contents.keyed().add(book);
        }
      }
      return contents;
    });
  }
}
