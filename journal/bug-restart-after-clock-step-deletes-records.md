# A broker that restarted just after a clock step deleted records

**Found by** a tester (a model), once, in a 30-minute fault run of `9fc65c50` with 18 clock steps. Not fixed.

**Symptom.** All clocks stepped forward by 10 days. Two seconds later, broker 2 restarted with damaged files, while the other eight nodes ran.
It led a partition again 9 s after the step, and its log start then rose to 2,947. Those records were under 20 minutes old, with a retention of 3 days.

**Cause.** Not traced. The broker may apply retention before it has learned of the step from its peers.
