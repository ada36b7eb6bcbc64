# The only SSL listener admitted anonymous clients

**Found by** a tester (a model), with real processes.

**How it showed.** With an authorizer and one `SSL` listener, a client without a certificate completed the handshake.

**Cause.** The test for the authorizer was inside a search over the other listeners, of which there were none.

**Fix.** The authorizer is tested on its own.

**Test.** `NodeSecurityTest.interBrokerListenerAuthenticatesBesideOneThatDoes`.

**Cost.** Clients of such a listener need a certificate, as documented.
