# Each SCRAM login scanned all credentials

**Found by** a tester (a model), with real processes.

**How it showed.** With 25,000 users, 0 to 6 of 1,200 clients that connected together logged in before their timeout.

**Cause.** Each login classified every stored credential to choose the form of its decoy, which took about 20 ms.

**Fix.** `ParameterForms` keeps the distinct forms until the credentials change. A login computes one HMAC, and one integer hash per form.

**Test.** `SaslTest.loginDoesNotScanTheCredentials`.

**Cost.** The first login after a change of any credential still scans them.
