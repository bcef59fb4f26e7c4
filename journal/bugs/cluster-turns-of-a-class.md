# Beside an interactive job, a first turn came after 6 s

- **Found by:** the independent test of the cluster at 76ef93c.
- **Symptom:** 16 developers on two slots missed the bound of 5 s.
- **Cause:** the length of a turn counted the slots of both classes, and each turn lasted until a heartbeat that came every 0.25 s.
- **Fix:** it counts the slots of the developers' class. While turns are shorter than 0.25 s, a worker with preempted units sends a heartbeat every 50
  ms.
- **Test:** case `cluster/turns-ignore-the-interactive-half`.
