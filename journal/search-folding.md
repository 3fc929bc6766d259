# Spellings in a search

**Problem.** Of 32 pairs of ordinary spellings that a model listed, 29 did not find each other. The page also located a match by its own,
simpler rule, and so showed the wrong excerpt.

| option | result |
|---|---|
| Transliterate everything to ASCII | Not built: Chinese characters with one sound would match. |
| ICU's collation keys | Not built: they are for comparing whole strings, and a search needs substrings and their positions. |
| **Fold each character** | Chosen: all 32 match. Decomposition, case, digits, dashes, invisible characters and Chinese forms come from libraries. A short table has the letters that Unicode does not relate. |

Folding by character also gives each match's position, which the API now returns. No reader of these scripts has checked the table.

**Cost.** More words match each other. As before, a search ignores the vowel signs of Indic scripts.
