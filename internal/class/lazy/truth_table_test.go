package lazy

import (
	"math/big"

	"lakemoor.example/crashcut/sdk/task"
)

// truthTables is a task.Symbolic without files, in which a condition is an explicit set of states.
type truthTables struct {
	task.Symbolic
	sets       []*big.Int
	conditions map[string]condition
}

func newTruthTables(stateCount int) *truthTables {
	all := new(big.Int).Lsh(big.NewInt(1), uint(stateCount))
	all.Sub(all, big.NewInt(1))
	return &truthTables{sets: []*big.Int{all, new(big.Int)}, conditions: map[string]condition{string(all.Bytes()): always, "": never}}
}

func (s *truthTables) internSet(set *big.Int) condition {
	result, isKnown := s.conditions[string(set.Bytes())]
	if !isKnown {
		complement := new(big.Int).Xor(set, s.sets[always])
		result, s.sets = condition(len(s.sets)), append(s.sets, set, complement)
		s.conditions[string(set.Bytes())], s.conditions[string(complement.Bytes())] = result, result.Not()
	}
	return result
}

func (s *truthTables) selectStates(isSelected func(state int) bool) condition {
	set := new(big.Int)
	for state := range s.sets[always].BitLen() {
		if isSelected(state) {
			set.SetBit(set, state, 1)
		}
	}
	return s.internSet(set)
}

func (s *truthTables) hasState(test condition, state int) bool { return s.sets[test].Bit(state) == 1 }

func (s *truthTables) And(operands ...condition) condition {
	set := new(big.Int).Set(s.sets[always])
	for _, operand := range operands {
		set.And(set, s.sets[operand])
	}
	return s.internSet(set)
}

func (s *truthTables) Or(operands ...condition) condition {
	set := new(big.Int)
	for _, operand := range operands {
		set.Or(set, s.sets[operand])
	}
	return s.internSet(set)
}

func (s *truthTables) FilterPossible(path, partition []condition, _ int) (possible []int32) {
	states, common := s.sets[s.And(path...)], new(big.Int)
	for index, part := range partition {
		if common.And(states, s.sets[part]).Sign() != 0 {
			possible = append(possible, int32(index))
		}
	}
	return possible
}

func (s *truthTables) IsFeasible(path []condition) bool { return s.sets[s.And(path...)].Sign() != 0 }

func (s *truthTables) Unite(operands ...condition) condition                 { return s.Or(operands...) }
func (*truthTables) RelaxCondition(test condition) condition                 { return test }
func (*truthTables) ReduceCondition(_ []condition, test condition) condition { return test }
func (*truthTables) GetSolverWork() int64                                    { return 0 }
func (*truthTables) GetRunBudget() (budget, share int64)                     { return 1 << 30, 1 << 30 }

func (*truthTables) ListKillTimes(condition) []int32 { return nil }

func (s *truthTables) Intersect(earlier, later condition) condition { return s.And(earlier, later) }

func (*truthTables) ChargeWork(int64) {}
