# Imports lost rows

**Found.** A model that tested the programs saw an import succeed without the rows after an unclosed quote, skip "Lina" because of
"Li Na", and use up its names when the output failed. A base64 email was refused without its cause (W9).

**Cause.** The CSV parser accepts an unclosed quote. Name keys ignore spaces. The registry was stored before the output.

**Fix.** A cell of several lines must end with its quote. A name that differs only in spaces is refused. Every signing command
restores the registry if its output fails. The refusal of an email names base64.

**Alternatives and limits.** After a crash between the two writes, the names still need `reissue`.

The same holds after a partial write to standard output: a model that tested the fix showed that restoring the registry then
leaves valid invitations unrecorded.

**Tests.** `import_whose_output_is_cut_keeps_the_invitations_that_may_have_left`,
`import_refuses_an_unclosed_quote_in_any_column`, `import_refuses_a_name_that_differs_only_in_spaces`,
`import_whose_output_fails_invites_nobody`, `refusal_of_an_email_names_its_base64_encoding`.

**Cost.** A sheet must keep the spacing of an invited name.
