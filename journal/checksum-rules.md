# What a comparison with a checksum may assume

## Problem

Eight small scripts passed although the explicit engine failed some of their states, or failed the audit. There were three causes.

- The type, length and injectivity of a function of a checksum were inferred from about 1,100 sampled checksums.
- A stored value without a preimage counted as unequal if it was 0 in any format, or occurred anywhere in checksummed data.
  `a ^ b == 0` is the first, and a manifest or a hash chain the second.
- A CRC was matched only at the length of its preimage.

## Options

| option | result |
| --- | --- |
| enumerate after any operation on a checksum | measured with the audit's prototype: 6 of 60 night jobs unexplorable or over 100 s |
| solve every CRC exactly | the same source: also two of the reader cases, because chance collisions are real beyond 32 sectors |
| store in the trace every checksum that the recording computed | not built: it misses literals, combined CRCs, traced programs and stored traces |
| listed operations, and artifacts | chosen |

## Design

`sumformat` models each listed operation bit by bit, and so can invert it. A comparison first decodes the stored value to a checksum,
which makes `crc ^ stored == 0` the same question as `crc == stored`. A numeral has one case per number of digits, so padding stays lazy.

A value without a preimage is unequal only if it is an artifact: filler, parts of known checksums, or the pattern stream next to an end
of the data. That set does not depend on what the files store, so an unknown checksum falls in it by chance alone. By estimate that is
about 1 in 10,000 for a CRC, and up to 1 in 1,000 for data with tens of thousands of possible lengths.

`Mixtures.MatchKnownSum` serves scripts and `sdk/verified`, which had the same fault for a sum inside the data. It solves the lengths of
rank 14 or less exactly. Elsewhere it starts from anchors: preimages, prefixes of versions, and matches continued by another version.
A comparison with a CRC's residue counts as a comparison with each value of the last four bytes. Solving up to rank 22 was rejected on
paper: a correct job with a thousand records of 64 KiB would report a real chance collision in about 3% of the nights.

## Result

All cases have the explicit engine's counts. Of the 256 jobs with checksums in the nights 918, 2701 and 4242, first execution only, none
exceeded the run budget; one text log did not finish in 60 s, as before.

## Later corrections

The first design passed four kinds of broken script. `stored_checksum_test.go` and `checksum_tear_test.go` have the cases.

| fault | correction |
| --- | --- |
| an intact CRC that resembles a torn one counted as unequal | its bytes must also occur within 24 bytes of a sector boundary, an end of a write or an end of a file that the call has read |
| an unknown CRC equalled the bytes at one of many possible ends | beyond 32 lengths, the flow must imply that the data ends there |
| no collision was found in a result of `join` or `json.encode` | the leaves of the value are located in the preimage, and their other variants there form the mixtures; more than 64 collisions are enumerated |
| a line without its separator matched only by equality | its lengths of rank 14 or less are tested exactly, and a preimage of its length gives it the full comparison |
| `sdk/verified` and comparisons with a residue required neither a tear nor the length | all three callers use `Registry.IsCrashDamage`; `sdk/verified` does not know where the field was read, and searches the trace's writes for the tear |

Rejected on paper: refusing an artifact that occurs whole anywhere in the files, which holds by chance for 6% of all values in 256 MiB; and
accepting payload in data that is overwritten, where a former trailer may be the CRC of a mixture. The first alignment took variants only
from the leaves that match the preimage. It missed the entries that the JSON parser makes for another variant of a sector.

## The payload rule, deleted

To decide a trailer after real data, the bytes after an interrupted length counted as an artifact if the data was never overwritten in
place. That passed a writer that appends the CRC of its data with holes, and then more bytes. No narrower rule on the trace is sound:
at rank 32 any four payload bytes are the CRC of the data with some set of holes, so a correct and a broken writer have the same trace.
Testing only few or contiguous holes would still pass the other sets. A sound rule needs the checksums that the writer computed.

The cost, on the six correct scripts of 60 unsynced sectors that the rule decided: all have unexplorable states, and two also report a
failure, because the exact solver includes chance collisions. At 20 sectors, and with `io.pattern` at 60, all six are decided and pass.
The rule had hidden two gaps for a residue: a torn trailer was compared with big-endian CRCs, and not with the anchors' own trailers.

## The payload rule, with the writer's checksums

Without the rule, four correct jobs of the `--real-data` night 2702 exceeded the run budget. One had a finding: a real chance collision at
30 sectors or more, which the exact solver had found and whose witness reproduced.

A trace now lists the length and the first four bytes of each checksum that `io` has computed. `sdk/checksum/payload.go` takes bytes for payload
only inside a version with such a checksum, only at the lengths next to which they lie, and only if their value was not computed at that length,
is no exclusive or of such values, and belongs to no simple mixture. A trace without the list has no such version, and keeps the exact solver.

| option | result |
| --- | --- |
| store each preimage | not built: a length and a value identify it among the versions, and a preimage of another length adds no match |
| refuse every computed value, at any length | rejected on paper: a write that ends with a record's own CRC ends a short file with it |
| test all runs of holes | rejected on paper: 720 sectors have 6e7 of them over all lengths, and so a chance collision in 1.4% of the files |
| one budget of 2^19 simple mixtures per job | chosen: at most about 1 job in 10,000 falls back to the exact solver by chance |

On a loaded machine, the jobs 077, 115 and 182 pass in under 2 core-s each with their recording, and 042 fell from 590 to 17.
The first version counted the two pieces of a sector that a length cuts as two holes, and took an old version's residue for a match of a new trailer.

## The payload rule and the script's source

A table-driven CRC in the script passed, as did literals that resemble sizes, are masked, or are part of a longer string or list.
`payload_source_test.go` has the cases. `mayComputeCRC` now disables the rule for a script, and `hasLiteralField` for one value.

| option | result |
| --- | --- |
| disable the rule for any shift or XOR in a loop | rejected on paper: integer encoders and decoders shift in a loop, and masks use XOR |
| disable it for a CRC polynomial, or a repeated XOR of two variables | chosen: a CRC whose every XOR has a constant operand needs the polynomial |
| solve every value that equals a literal exactly | rejected on paper: a torn field is often a small integer, and repeated literals are common data |
| solve it if the data holds it intact, and not in the 512 bytes before | chosen |

## Open

- An unknown CRC can still equal pattern bytes by chance, by estimate 4e-8 per length and at most about 1e-6.
- A CRC of an irregular mixture of more than 14 sectors still passes if it follows its own data inside checksummed data, `io` did not compute it, and it is
  assembled from several literals, decoded from another notation, or computed with neither a constant polynomial nor a repeated XOR of variables. So does a
  literal that also occurs in the 512 bytes before it, unless it is an unmasked integer of at least 2^24 and no multiple of 256. The trace is that of a correct writer.
- A correct script with a repeated XOR of variables, or with a single literal at an interrupted length, gets the exact solver: beyond about 30 unsynced
  sectors it may report a real chance collision, or be unexplorable.
- Lengths of rank 14 or less are solved exactly, so about 1 file in 100,000 has a real chance collision that is reported.
- Go programs and traced programs record no checksums, because they may use any library. Their trailer in a growing file is unexplorable beyond
  about 38 unsynced sectors of data other than `io.pattern`. So is that of a script whose checksummed range starts relative to the file's end.
- `sdk/verified` does not recognize a splice of two CRCs across two chunk files, or of writes under two paths. It solves those exactly.
