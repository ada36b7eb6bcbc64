# A configuration error printed a private key

**Found by** a tester (a model), with real processes.

**How it showed.** A space after a backslash in an inline PEM key made the rest an unknown setting, whose name was printed.

**Cause.** PEM text was recognized only by a line that starts with `-----END`.

**Fix.** An unknown key is described by its position if it follows a secret setting or the file has stray PEM lines. A setting that is not secret is refused, without its value, if that holds a private key or the line of a secret setting. The warning about a repeated key skips PEM lines.

**Test.** `NodeSecurityTest.rejectsUnsafeSettingsWithoutPrintingSecrets`.

**Cost.** A misspelled name directly after a password is not printed; the suggestion still is.
