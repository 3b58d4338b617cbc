# Consoles took the descriptors that data files needed

**Found by** an independent tester (a model), on real processes. With 498 queries and a limit of 4,096 open files, two of three nodes ended.

**Cause.** Clients were kept from 1,024 descriptors, and those being turned away took 512 of these. Each query and replica keeps a file open.

**Fix.** Clients leave half of the descriptors, up to 16,384, and that counts those being turned away.

**Test.** `HttpLimitsTest.clientsLeaveDescriptorsForEveryQuerysFilesEvenAsTheyAreTurnedAway`, and [the script](../../checks/regressions/limits/consoles-take-the-last-descriptors.py).
