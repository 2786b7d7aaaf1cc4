# OG5: A semicolon began a formula in `usage --csv`

2027-01-09

**Found by** an independent tester.

**How it showed.** A spreadsheet that splits at `;` got the cell `=1+1` from the coflow `x;=1+1;/run`.

**Cause.** Only a field's first character was guarded.

**Fix.** What follows a semicolon is guarded too, even behind spaces or quotes. Quoting the field would not help, since such a reader sees no quote at its start.

**Test.** `TestNoSemicolonBeginsAFormulaInTheExport`.
