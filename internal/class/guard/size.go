package guard

// GetOperandCount returns the number of operands in all terms of t, which grows with the work of building formulas.
func (t *Table) GetOperandCount() int64 { return int64(len(t.operands)) }
