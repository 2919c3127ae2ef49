# Regular expressions had Go's meaning, and not ICU's

An independent tester found that `[[:alpha:]]` lacked the vowel signs of Hindi and Thai, so that a common clean-up stored damaged words. `$` missed CR LF, `STRASSE` missed `straße`, `\v` and `\0101` meant something else, and the usual trim, `\s+$`, was refused.

**Cause.** Whatever the translation did not know, it passed on to Go's regexp. And Go's syntax cannot say where ICU's lines and words end.

**Fix.** Package `icu` passes on only what it knows, and gives 1235 for the rest. If a text has a line break, a letter or a folding on which the two would differ, a small Pike VM runs the program that Go has compiled, with ICU's anchors. That also lets `\b` work beyond ASCII.

**Test.** `TestRegularExpressionsHaveICUsMeaning` draws patterns and texts, and asks MySQL. A run of 150 seeds, 90,000 calls, showed no difference.

**Cost.** The machine is slower than Go's matcher, which was not measured. `(a*)+` and its like are refused except by `REGEXP_LIKE`, since the two engines end such a loop at different places. No index on these functions was ever taken for unchanged by an upgrade.

**Wrong guesses.** A library that backtracks could spell the anchors, but its time has no bound and `KILL` cannot stop it. And ICU's `^` does hold between CR and LF, but a pattern that begins with it is never tried there.
