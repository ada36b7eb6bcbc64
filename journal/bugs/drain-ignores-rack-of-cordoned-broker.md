# A drain ignored the rack of another cordoned broker

A tester (a model) drained a broker while another was cordoned. Some partitions ended with two replicas in one rack.

**Cause.** `ReassignmentPlanner` took racks from its ring, which has only the brokers that may receive replicas.

**Fix.** It takes them from all brokers. No cost. The test is `ReassignmentPlannerTest.drainAvoidsTheRackOfAReplicaOnAnotherCordonedBroker`.
