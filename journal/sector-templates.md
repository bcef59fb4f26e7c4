# Sector templates and the cost per byte

At 36b1068 each sector was explored by itself: four runs of the client, three of the oracle, and the solver and a decision diagram
between them. All figures here are from a loaded machine. "The sample" is 59 jobs of generator seed 4242, every fifth but one text log.

## Options

- *Decide a run of sectors at once, and infer the others' results.* Rejected: a client may treat a sector differently by its offset or its
  bytes, so the inference would be a guess.
- *Run every sector, and share only the solver's work.* Chosen. A prototype shared it within one disk call, and compared forcing events. The
  real code tests an order isomorphism against every node of the server that the result depends on, which also covers all stripe units of one
  request. 12,000 random traces gave each sector the same guards and paths with and without templates. The reports of 25 jobs were equal under
  four other models too.
- *Runs of sectors in the graph and the images.* Not built: for 256 MiB the graph takes 0.03 s and the image builder 0.02 s, against 0.25 s
  for the exploration. Only the initial content became shared with the trace.

## What each change gains

| change | input | before | after |
| --- | --- | --- | --- |
| templates, one run | exploration of 256 MiB | 0.95 s | 0.33 s |
| one decision for a long read that the path decides, one run; other stages were a quarter faster in that run too | exploration of the sample's library jobs | 0.93 s | 0.53 s |
| those two, three alternating runs | user time of the sample | 23.6 to 24.0 s | 20.1 to 21.5 s |
| initial content without a copy | profile of 14 large jobs | 0.8 of 13 s | no copy |
| minimize guards once per template, one run | exploration of `s2701-017` | 2.25 s | 1.20 s |
| renames by series, one run | exploration of 20,000 renames | 21.8 s | 1.6 s |
| a shorter estimate of paths, and fewer superseders of a name, one run | 2,000 checkpoints | 15.9 core-s | 10.0 core-s |

## Units

Shards by size no longer pay: a sector that follows a template costs about as much as loading it, which every shard repeats. A target now asks
for shards only if its first 4,096 elements, or the first indexes of one loop, predict much work without templates. A large execution instead
runs its exploration, its whole images and its total side by side. The unit of the whole images also searches the life cycle as if every first
crash passed, so a passing job's join starts no target. The passing large jobs of seed 2701 then had critical paths of 0.5 to 0.7 s. A broken
one keeps a join of about 1.2 s, mostly for its witness in real directories.

## Roofline

`bench/stages -unit-costs` gave 0.66 µs for reading a stored sector through the client, and 0.42 µs for an absent one.

| work for 256 MiB | bound | measured |
| --- | --- | --- |
| exploration: one stored and three absent reads per sector | 0.13 s | 0.25 s |
| one whole image | 0.04 s | 0.07 s |

## What failed

A smaller heap in the target. A floor of 12 MiB, or pacing with 16 MiB of garbage, cost 2 to 9% more user time on the sample, and the system
time varied more between runs (4.3 to 9.5 s) than between settings.
