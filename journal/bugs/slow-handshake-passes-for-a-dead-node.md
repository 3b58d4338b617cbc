# A slow TLS handshake passed for a dead node

**Found by** CI. On a very busy machine, a command with the wrong `--ca` said that nothing answers.

**Cause.** By reading: its 2 s to connect include the handshake, which is slow in a new JVM.

**Fix.** A connection with TLS has 8 s.

**Test.** `AdminOverTlsTest`, which failed once so. No test forces a slow handshake.

**Cost.** A command takes 6 s longer to pass over a silent node.
