# A broker that got no metadata was elected and never fenced

A tester (a model) dropped the controllers' large packets to one broker and killed a leader. The controller elected that broker, which never learned of it, and
no partition took writes for as long as the fault lasted.

**Cause.** A heartbeat's metadata version mattered only for unfencing. Heartbeats are small and have their own connection, so they said nothing about the metadata stream.

**Fix.** A heartbeat renews neither the session nor the lease once the broker has received nothing for 2 s, or applied nothing for 10 s, while a quarter of the
brokers are ahead. The session then expires in the usual way. Fencing at once was rejected: the broker could catch up in that moment and hold a lease while fenced.
The comparison is with other brokers, so a fault at the controller fences nobody, and any progress restarts the time, so a busy broker stays.

**Test.** `MetadataStallTest`.

**Cost.** A broker that takes 3.5 s longer than the others to receive one entry, or 11.5 s longer to apply one image, is fenced until it has caught up.
