# "two replays of one image differ" for a deterministic target

**Symptom.** With `--engine explicit`, a script with 1,200 overwrites of one sector ended with this error in 1 of 3 runs.

**Wrong guess.** A cache in the oracle. With every image repeated, the error came at the same state in each run, and a log of the
engine's decisions showed equal calls up to one branch: the first replay kept both alternatives (72 solver steps), and the second
ruled one out (229).

**Cause.** Pruning is best effort, and depends on what the table and its solvers have seen. The digest covered all runs, those on impossible
paths too. Load only decides which images a process sees, and so which one is each 64th.

**Fix.** Both replays get a new engine, at the cost of one more replay per 64 images.

**Class engine.** It does not compare explorations. It repeats a run along its recorded decisions, which prunes nothing, and each
request has its own table, so its history is the same on every machine.
