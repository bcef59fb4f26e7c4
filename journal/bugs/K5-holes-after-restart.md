# Holes did not survive a restart

It was a known limit of 0f8e7ff. `large-hole-not-filled` passed if only a scenario wrote into the hole.

- Cause: an image does not tell zeros from holes, so on models with stale data a second trace allocated every sector.
- Fix: it allocates those that the initial disks or the first crash's micro-operations have written, and no later truncate has freed.
- Cost: one pass over the first crash per server and restart, on those models.
- Test: `TestHoleSurvivesARestart`.
