# Unusual SCRAM parameters revealed a user

**Found by** a model, by reading.

**How it showed.** Unknown names always got the most common iteration count and a salt like that of Kafka's tools, so any other challenge proved that the user existed.

**Cause.** The decoy had one form.

**Fix.** Each unknown name gets the iteration count and salt length of one of the stored forms, chosen by a keyed hash. A salt with a structure other than random bytes or that of Kafka's tools is still recognizable.

**Test.** `SaslTest.unknownUsersShowEveryFormOfStoredParameters`.

**Cost.** One HMAC per distinct form and login.
