# Records that grow, and refusals with codes

## The problem

A released record could never gain a field, since the codec writes fields in order with no names or lengths. Fixes therefore hid new meanings in old fields: a review counted fifteen such forms, and seven places that read English text as a format.
The cluster map had grown once, by a row among its released fields that says "more follows", and could not do so again.

During a rolling upgrade the new release must write exactly the old bytes. So whatever says "this record has more fields" must cost nothing when it has none, and must be impossible in released bytes.

## Options

None was timed; they differ in what they demand of the code.

| Option | Why not, or what it costs |
|---|---|
| A second encoding at level 7, with a length before each record | Every `encode` needs the level, and every reader must know the writer's. Rows outlive the level that wrote them, and many messages travel inside the opaque bytes of others. Each record costs a byte more for ever. |
| Protocol Buffers for control messages | The same, and a second codec. |
| Trailing fields that end with the input, as stored tuples have | Works only for the outermost record. Most records are nested, or in lists. |
| A trailer after the whole message, naming the records that grew | The codec has no notion of a whole message: many writers append several values to one buffer. |
| A long random prefix | A record that begins with a user's long could equal it. |
| A padded integer as a mark (chosen) | Three bytes, only in a value that uses a later field. A record needs one field that begins with a variable-length integer, so an empty one still needs a new case. |

The writer never pads a variable-length integer, so `0x80 0x00` cannot begin one. The reader of a record that has grown looks at two bytes. Records that have not grown compile to the same code as before.

Because a field at its default is not written, the gate sits where the value is made, and not in the codec. The simulator's audit hears of each later field that is written, so a missing gate fails a seed that starts at level 6.

## Traps

- A record whose first field is another grown record shares the mark's place with it. The mark's low bits give the depth.
- A record with an array writes its integers at full width, so they cannot carry the mark, and a number such as 128 looks like one. The mark goes before the array's length. An array that is *added* must not change the widths.
- The last release reads a padded integer without complaint, and would misread what follows. Only the gate protects it.
- `getRecordComponents` makes new objects each time, which are never equal. The first draft looked one up with `indexOf`, and so never read the mark.

## Codes

Four decisions of the client rested on a node's words, and two of Meridian's Kafka reader on a service's. They now rest on `RefusalCode`, `NodeStatus.unloaded` and an error's `cause`.
A process of 0.6.0 sends only words, so the words still count at level 6, in three places that name `FormatChange.REFUSAL_CODES` and go with it.
`FolderDisk` still reads the operating system's text for a full disk, since Java gives no error number.
