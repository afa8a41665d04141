import blackboard.api.Program;
import blackboard.api.Rules;

/** Rules that update, move and wrap a record, to which a later edition adds a field. */
public class Bookings implements Program {
  record Booking(long room, long day, long nights) {
    Booking with(long newDay, long newNights) {
      return new Booking(room, newDay, newNights);
    }
  }

  record Extension(long room, long day) {}

  record Move(long room, long day, long to) {}

  record Departure(long room, long day) {}

  record Invoice(long room, Booking booking) {}

  @Override
  public void define(Rules rules) {
    var rooms = rules.hashed(Long.class);
    var bookings = rules.table(Booking.class, rooms, Booking::room, Booking::day);
    var invoices = rules.bag(Invoice.class, rooms, Invoice::room);

    rules
        .rule("extend", rules.bag(Extension.class, rooms, Extension::room))
        .with(bookings.rows())
        .fire((extension, rows, out) -> {
          Booking booking = rows.find(extension.day()).orElseThrow();
          rows.put(booking.with(booking.day(), booking.nights() + 1));
        });

    rules
        .rule("move", rules.bag(Move.class, rooms, Move::room))
        .with(bookings.rows())
        .fire((move, rows, out) -> {
          Booking booking = rows.find(move.day()).orElseThrow();
          rows.remove(move.day());
          rows.put(booking.with(move.to(), booking.nights()));
        });

    rules
        .rule("depart", rules.bag(Departure.class, rooms, Departure::room))
        .with(bookings.rows())
        .fire((departure, rows, out) -> {
          Booking booking = rows.find(departure.day()).orElseThrow();
          rows.remove(departure.day());
          out.emit(invoices, new Invoice(booking.room(), booking));
        });
  }
}
