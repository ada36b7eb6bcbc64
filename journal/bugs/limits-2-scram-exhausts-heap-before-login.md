# SCRAM exchanges exhausted the heap before login

**Found by** a tester (a model), with real processes.

**How it showed.** 12,000 connections with a nonce of 16,000 characters ended a 2 GiB broker.

**Cause.** The exchange kept the nonce three times as UTF-16. A request of up to 16 KiB also counted as tiny and was charged to no pool, even if all of it was one byte array.

**Fix.** The first message is limited to 4,096 bytes and kept once as UTF-8; the nonce is limited to 256 characters. A request with over 2 KiB of strings and byte arrays is charged, and a string outside Latin-1 counts two bytes per character.

**Test.** `SaslTest.rejectsALongFirstScramMessageInsteadOfKeepingIt`.

**Cost.** A client with a longer nonce cannot log in.
