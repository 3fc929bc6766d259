# W734: a deleted file was reported as sent although its caption was cancelled

**Found** by a model that read the code. The chunks were saved, and the acknowledgements of the caption were late.

**Cause.** The deletion cancelled the unsaved caption, and kept sending the saved chunks, which nobody can decrypt without it.

**Fix.** A file is cancelled with its caption.

**Test.** `saved_file_is_cancelled_with_its_unsaved_caption`.

**Cost.** None.
