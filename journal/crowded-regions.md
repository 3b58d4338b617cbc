# A crowded region keeps its stages

## The problem

In `scenarios/crowded-regions.yaml`, Europe's stages went to Santiago, Singapore and San Francisco, and were split to 8 and 16 slices. The heavy queries were 63% on time on a machine that was 40% idle.
