package diagram

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

const variableCount, valueCount, pointCount = 3, 4, 64

// tabulated is a function with its value at each point. A point holds two bits per variable.
type tabulated struct {
	function Function
	values   [pointCount]*big.Int
}

func getValue(point int, variable Variable) int32 { return int32(point>>(2*variable)) % valueCount }

func setValue(point int, variable Variable, value int32) int {
	return point + int(value-getValue(point, variable))<<(2*variable)
}

func tabulateFunction(f Function, define func(point int) *big.Int) tabulated {
	result := tabulated{function: f}
	for point := range pointCount {
		result.values[point] = define(point)
	}
	return result
}

func evaluateFunction(table *Table, f Function, point int) *big.Int {
	value := table.GetInteger(new(big.Int), f.Weight)
	if f.Node == Terminal {
		return value
	}
	edges := table.GetEdges(f.Node)
	for getNextStart(edges) <= getValue(point, table.GetVariable(f.Node)) {
		edges = edges[1:]
	}
	return value.Mul(value, evaluateFunction(table, edges[0].getFunction(), point))
}

// generateInteger returns integers on both sides of smallBitCount.
func generateInteger(random *rand.Rand) *big.Int {
	value := big.NewInt(random.Int64N(7) - 3)
	return value.Lsh(value, []uint{0, 0, 30, 59, 60, 61, 130}[random.IntN(7)]).Add(value, big.NewInt(random.Int64N(2)))
}

func applyRandomOperation(table *Table, random *rand.Rand, f, g tabulated, prefixSums []*big.Int) tabulated {
	variable, low := Variable(random.IntN(variableCount)), random.Int32N(valueCount-1)
	switch random.IntN(6) {
	case 0, 1:
		sum := table.AddFunctions(f.function, g.function)
		return tabulateFunction(sum, func(point int) *big.Int { return new(big.Int).Add(f.values[point], g.values[point]) })
	case 2:
		product := table.MultiplyFunctions(f.function, g.function)
		return tabulateFunction(product, func(point int) *big.Int { return new(big.Int).Mul(f.values[point], g.values[point]) })
	case 3:
		return tabulateFunction(table.ClampVariable(f.function, variable, low, low+1), func(point int) *big.Int {
			return f.values[setValue(point, variable, min(max(getValue(point, variable), low), low+1))]
		})
	case 4:
		return tabulateFunction(table.SumOutVariable(f.function, variable, prefixSums), func(point int) *big.Int {
			sum := new(big.Int)
			for value := range int32(valueCount) {
				weight := new(big.Int).Sub(prefixSums[value+1], prefixSums[value])
				sum.Add(sum, weight.Mul(weight, f.values[setValue(point, variable, value)]))
			}
			return sum
		})
	}
	steps := map[bool]*big.Int{false: generateInteger(random), true: generateInteger(random)}
	below, above := Function{Weight: table.NewWeight(steps[false])}, Function{Weight: table.NewWeight(steps[true])}
	step := table.NewThreshold(variable, low+1, below, above)
	return tabulateFunction(step, func(point int) *big.Int { return steps[getValue(point, variable) > low] })
}

func TestOperationsMatchTablesOfValuesAndAreCanonical(t *testing.T) {
	for seed := range uint64(200) {
		table, random := NewTable(), rand.New(rand.NewPCG(seed, 0))
		prefixSums := []*big.Int{new(big.Int)}
		for range valueCount {
			prefixSums = append(prefixSums, generateInteger(random))
		}
		functions := []tabulated{tabulateFunction(One, func(int) *big.Int { return big.NewInt(1) })}
		for range 80 {
			f, g := functions[random.IntN(len(functions))], functions[len(functions)-1]
			result := applyRandomOperation(table, random, f, g, prefixSums)
			for point, expected := range result.values {
				if actual := evaluateFunction(table, result.function, point); actual.Cmp(expected) != 0 {
					t.Fatalf("seed %d: the value at point %d is %v, expected %v", seed, point, actual, expected)
				}
			}
			restored := table.AddFunctions(table.AddFunctions(result.function, f.function), table.ScaleFunction(f.function, -1))
			if restored != result.function {
				t.Fatalf("seed %d: one function is both %v and %v", seed, restored, result.function)
			}
			functions = append(functions, result)
		}
	}
}
