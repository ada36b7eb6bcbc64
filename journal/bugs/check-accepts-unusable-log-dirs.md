# `server --check` accepted unusable entries of `log.dirs`

**Found by** a tester (a model), as a lead. Duplicate, nested and empty entries were already refused. But the check passed a regular file, a path below one,
a dangling link, and entries that are equal or nested through a link. Apart from the nested ones, such an entry fails when the broker starts.

**Cause.** Only the text of the paths was compared.

**Fix.** `--check` resolves the paths and exits with 2. A starting broker does not: a hung or broken mount must not stop its other directories.

**Test.** `ServerCheckTest`.

**Cost.** `--check` blocks on a hung mount.
