# The CRC of `a + b` was unequal wherever `a` was short

Found by the independent test of the cluster at 0f8e7ff. A header that ends with its own CRC and grows by one byte gave a false pass.

**Cause.** A concatenation was taken as unequal if every known preimage was longer.

**Fix.** That holds only if no operand has a junction, and no concatenation of versions repeats a CRC at another length. Otherwise the
concatenation is expanded.

**Cost.** The operands are indexed once. Many incomplete operands with nested CRCs can be unexplorable.

**Test.** The script `crc_concatenation_other_length`, and `TestChecksumReadersMatchStockInterpreter`.
