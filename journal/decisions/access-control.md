# Access control: users, ACLs and quotas

## No API without a decision

The usual authorization bug is a new API that nobody checks. A central table keyed by API would fail only at run time, so
`ApiRegistry.registerApi` takes an `AccessRule`, and omitting it does not compile. Rules for a whole request run before the
handler. Requests with several resources are checked in the handler; filtering them centrally would need a split and a
merge for each schema, and Produce addresses its batches by position. To cover that gap, `AuthorizationTest` builds a
request from the schema of every advertised version of every API and expects a refusal.

## Cost on the hot path

The ACL index is built once per change, on the control loop. Each connection holds a `Permissions` object for one
`AclSet` instance and caches its answer per topic, so a request costs a reference comparison and one hash lookup per
topic. With authorization off there is no lookup. This was not measured separately.

A fetch session skips idle partitions, so it rechecks all of them when the `Permissions` instance changes. A waiting
fetch could still return records that were written after a revocation, so the response is checked again in that case.

## Unauthenticated listeners

In Kafka, authentication without `authorizer.class.name` allows everything. Here one authenticating listener, or one ACL
in the metadata, turns denial on for all listeners. The second condition covers a broker that was started with an old
file. Stored credentials do not count, since creating users over plaintext is the first step of a migration.

## The first user

Kafka writes it during its format step, which Runflat lacks.

| Option | Problem |
|---|---|
| A broker writes a configured password to the metadata | A restart undoes a later deletion or change, or needs a marker that it ran |
| Only a client certificate | A `SASL_PLAINTEXT` cluster has none |
| A password in the broker's file that applies while the user has no stored credential | Chosen. It writes nothing, and is also the recovery from a lockout |

## User enumeration

SCRAM shows the salt and the iteration count before the client proves anything. An unknown user therefore gets a decoy
that is the same on every broker and after restarts, has the format of the salts from Kafka's tools, and uses the most
common iteration count. Its key is the formation ID, which controllers now draw from `SecureRandom`: with
`SplittableRandom`, a client could have computed it from topic IDs. A user with an unusual iteration count or salt format
remains distinguishable. The failure delay counts from the request's arrival, so it hides the derivation time.

librdkafka 2.0 sends its own nonce twice in the final message, so the nonce is matched as a suffix, as in Kafka.

## Quotas

Kafka averages over eleven one-second samples, which lets an idle client send about ten seconds' worth and then pauses it
as long. A token bucket with a one-second burst is one timestamp per client, and keeps pauses short. A stock producer at
full speed with a quota of 10,000,000 B/s sent 9,949 records of 1,000 B per second over 11 s (one run).
