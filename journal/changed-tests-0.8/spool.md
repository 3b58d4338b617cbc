# Tests that changed with the spool's files and the clients' reading of replies

| Test | Change | Reason |
| --- | --- | --- |
| The mock nodes of `ClientTest`, `AgentProcessTest` and `PythonProbeTest` | A refusal has a text in `error`, where it was `{}` or a receipt. | Every node's has, and a client now takes any other for a proxy's. |
| `ClientTest.aSpoolThatHasFilledItsDiskIsSent` | It asks the spool for its oldest file's name. | Names now have a run and a checksum. |
| `SinkTest` | `KafkaTopic` gets the offset 0, where it got `false`. | Both say that the user has given no word on expired records. |
