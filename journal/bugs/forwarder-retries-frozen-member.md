# A forwarder tried a frozen member with a live batch every 2 s

- **Found by:** An independent tester (a model), with the simulator.
- **How it showed:** In seed 83400030 of 0.5, a silent probe's declared wait of 3 s began again after 0.9 s.
- **Cause:** A silent member was passed over for only 2 s. The next batch then lost 150 ms at it. In a trio of few sources that is half of them held up, which starts the short waits again.
- **Fix:** The member is passed over until it answers. Every 2 s it gets a question that holds no batch up.
- **Test:** `FalseAlarmsTest.aForwarderLosesTime…`. `WaitCheck` still allows for such a delay beside a fault, since the first batch at each forwarder has it.
- **Cost:** None.
