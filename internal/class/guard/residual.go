package guard

// ComputeResidual is Restrict for a formula of any size. It rebuilds only the terms that the assumed literals leave undecided.
func (s *Solver) ComputeResidual(f Guard) Guard {
	t, residuals := s.table, map[Guard]Guard{}
	t.values.startEpoch(len(t.terms))
	var rebuildTerm func(f Guard) Guard
	rebuildTerm = func(f Guard) Guard {
		if value := t.evaluateTerm(f, s.getValue); value != truthUnknown {
			return False.copySign(Guard(value))
		}
		if t.terms[f>>1].node != noNode {
			return f
		}
		residual, isKnown := residuals[f&^1]
		if !isKnown {
			var operands []Guard
			for _, operand := range t.getTermOperands(int32(f >> 1)) {
				if rebuilt := rebuildTerm(operand); rebuilt != True {
					operands = append(operands, rebuilt)
				}
			}
			residual = t.And(operands...)
			residuals[f&^1] = residual
		}
		return residual.copySign(f)
	}
	return rebuildTerm(f)
}
