package statespace

import (
	"math/big"
	"slices"
)

// Monomial is the product of a constant and of counts that are known by their names.
type Monomial struct {
	Coefficient *big.Int
	Variables   []string
}

// Equation defines the count that Variable names as the sum of Monomials.
type Equation struct {
	Variable  string
	Monomials []Monomial
}

func newConstant(value *big.Int) Monomial { return Monomial{Coefficient: value} }

func newVariable(name string) Monomial { return Monomial{one, []string{name}} }

// getConstant returns nil if m has a variable.
func (m Monomial) getConstant() *big.Int {
	if len(m.Variables) > 0 {
		return nil
	}
	return m.Coefficient
}

func (m Monomial) isZero() bool { return m.Coefficient.Sign() == 0 }

// SolveEquations returns the value of each of variables, or nil for one that depends on a variable with no
// equation. Equations must not depend on each other in a cycle.
func SolveEquations(equations []Equation, variables ...string) (results []*big.Int) {
	definitions, values := map[string][]Monomial{}, map[string]*big.Int{}
	for _, equation := range equations {
		definitions[equation.Variable] = equation.Monomials
	}
	var evaluateVariable func(name string) *big.Int
	evaluateVariable = func(name string) *big.Int {
		monomials, isDefined := definitions[name]
		if !isDefined {
			return values[name]
		}
		delete(definitions, name)
		sum := new(big.Int)
		for _, m := range monomials {
			if slices.ContainsFunc(m.Variables, func(factor string) bool { return evaluateVariable(factor) == nil }) {
				return nil
			}
			value := m.Coefficient
			for _, factor := range m.Variables {
				value = multiplyValues(value, values[factor])
			}
			sum.Add(sum, value)
		}
		values[name] = sum
		return sum
	}
	for _, name := range variables {
		results = append(results, evaluateVariable(name))
	}
	return results
}
