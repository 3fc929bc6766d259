# W75: `send` took UTF-32, and UTF-16 without a byte order mark

**Found by** a model that tested the programs.

**How it showed.** The recipient got a NUL character between the letters, and the sender no error.

**Cause.** Such bytes are valid UTF-8 for ASCII text, and the mark of UTF-32 starts with that of UTF-16.

**Fix.** Standard input with a NUL character is refused, and the error names these encodings.

**Test.** `utf32_and_utf16_without_a_byte_order_mark_are_refused`.

**Cost.** Only the API can send a NUL character.
