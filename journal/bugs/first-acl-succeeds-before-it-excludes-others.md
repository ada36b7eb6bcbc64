# A resource's first ACL succeeded before it excluded anyone

Known from reading. With `allow.everyone.if.no.acl.found`, a resource's first allowing ACL revokes everyone else's access, but did not wait for isolated brokers as other revocations do.

**Cause.** The controller does not know that broker setting.

**Fix.** The forwarding broker sends it, and each ACL of such a request waits. The controller does not check whether it is the first one, because a repeated request must wait too.

**Test.** `RevocationTest.grantIsARevocationWhereAResourceWithoutAclsIsOpen`.

**Cost.** With that setting, creating an ACL takes 1.5 s longer while a broker is down, and times out while a whole ISR is.
