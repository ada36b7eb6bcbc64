# Invalid arguments printed no JSON object

**Found by** a tester, which is a model.

**How it showed.** With `--json`, an operator command with invalid arguments left standard output empty.

**Cause.** Only the command printed the error object, and a usage error never reaches it.

**Fix.** `UsageErrorHandler` prints the object before the usage text. The exit code stays 2.

**Test.** `UsageErrorTest`.

**Cost.** None.
