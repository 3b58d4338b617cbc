# Two topics' sinks with one `transactional.id` shut each other out for good

**Found by** an independent tester (a model). Each was up to 8 s behind, and neither named the cause.

**Cause.** A fenced sink looked for a successor only in its own topic, and then fenced the other.

**Fix.** While it waits for a successor, it asks the coordinator where its id is writing. If that is another topic, it ends and names it. Brokers before Kafka 3.0 don't tell.

**Not chosen.** Adding the topic to the user's id would break rights that name the id. Counting fencings would take timeouts for a rival.

**Test.** `SinkTest.assertASinkGivesUpAnIdThatAnotherTopicsHas`.
