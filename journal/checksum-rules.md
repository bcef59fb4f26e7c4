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

## Cost

A binary CRC trailer after more than about 38 unsynced sectors of data that is not `io.pattern` is now unexplorable where the file is
cut short: its last four bytes could be the CRC of a mixture.
