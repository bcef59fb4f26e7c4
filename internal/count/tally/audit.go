package tally

import (
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/step"
)

var errNegativeCount = step.NewDisagreement("audit failed: a verdict has a negative number of states; " +
	"the class engine has a defect, which --engine explicit avoids")

// auditParts returns errNegativeCount unless the remainders of each part descend, and leave a state for each of its witnesses.
// parts must have total states.
func (l *layout) auditParts(parts []part, total *big.Int) error {
	for _, p := range l.mergeUnsized(parts, total) {
		isDescending := slices.IsSortedFunc(p.Remainders, func(a, b *big.Int) int { return b.Cmp(a) })
		if !isDescending || p.getRemainder().Cmp(big.NewInt(int64(len(p.Witnesses)))) < 0 {
			return errNegativeCount
		}
	}
	return nil
}
