# An accepted connection limit ended every broker at every start

A tester (a model) set a limit for `[fe80::5%eth0]`. The controller's host had that interface, and the brokers' did not.

**Cause.** The JDK resolves an IPv6 zone among the local interfaces, so the stored text was valid on one host only.

**Fix.** The parser drops the zone, which the comparison of addresses ignores anyway. Its result is now the same on every host, so a value that 0.4.0 has stored loads, and its limit applies.

**Test.** `AddressLimitsTest`.
