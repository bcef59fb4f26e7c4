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

The first design passed four kinds of broken script, and left one kind of correct script unexplorable. `stored_checksum_test.go` has each.

| fault | correction |
| --- | --- |
| an intact CRC that resembles a torn one counted as unequal | its bytes must also occur within 24 bytes of a sector boundary, an end of a write or an end of a file that the call has read |
| an unknown CRC equalled the bytes at one of many possible ends | beyond 32 lengths, the flow must imply that the data ends there |
| no collision was found in a result of `join` or `json.encode` | the leaves of the value are located in the preimage, and their other variants there form the mixtures; more than 64 collisions are enumerated |
| a line without its separator matched only by equality | its lengths of rank 14 or less are tested exactly, and a preimage of its length gives it the full comparison |
| a trailer after more than 38 unsynced sectors of data other than `io.pattern` was unexplorable | the bytes after an interrupted length are an artifact, if the data has a rank above 22 and is never overwritten in place |

Rejected on paper: refusing an artifact that occurs whole anywhere in the files, which holds by chance for 6% of all values in 256 MiB; and
accepting payload in data that is overwritten, where a former trailer may be the CRC of a mixture. The first alignment took variants only
from the leaves that match the preimage. It missed the entries that the JSON parser makes for another variant of a sector.

## Open

- An unknown CRC can still equal pattern or payload bytes by chance, by estimate 4e-8 per length and at most about 1e-6.
- `sdk/verified` and comparisons with a residue require neither a tear nor the length.
- A CRC of data with holes that no kill leaves, stored at an interrupted length of that same data, counts as payload.
- A file that grows while it is overwritten in place stays unexplorable beyond 38 sectors of data other than `io.pattern`.
