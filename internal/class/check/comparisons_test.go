package check_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/stripefs/workload"
)

// comparisonParameters holds the values of each argument of formatComparison: four slice bounds, a version, a function and its operand.
var comparisonParameters = [][]string{
	{"0", "4096"}, {"8192", "12300"}, {"4096", "12288"}, {"20480", "24576"}, {"0", "1"},
	{"%s", "io.crc32(%s)", "io.crc32c(%s)", "io.sha256(%s)"},
	{"%[1]s[%[2]s:%[3]s] + %[1]s[%[4]s:%[5]s]", "%[1]s[%[2]s:%[3]s] + %[1]s[%[4]s:][:8192]", "%[1]s[%[2]s:%[5]s]"},
}

func formatComparison(arguments []string) string {
	formatOperand := func(data string) string {
		return fmt.Sprintf(arguments[5], fmt.Sprintf(arguments[6], data, arguments[0], arguments[1], arguments[2], arguments[3]))
	}
	return formatOperand("data") + " == " + formatOperand("versions["+arguments[4]+"]")
}

// requireSameTruth compares the lazy evaluator with the stock interpreter on condition, for an overwrite of six pages.
func requireSameTruth(t *testing.T, condition string) {
	t.Helper()
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	f := newFixture(t, `
def setup(io): io.write(io.create("/data"), 0, io.pattern("0", 24576))
def run(io, rank): io.write(io.open("/data"), 0, io.pattern("1", 24576))
def check(io):
    data, versions = io.read_file("/data"), [io.pattern("0", 24576), io.pattern("1", 24576)]
    if `+condition+`: fail("selected")
`, workload.Options{})
	lazyResult := f.findClasses(false, 0)
	if f.requireSameFailures(lazyResult, f.findClasses(true, 0)); t.Failed() || f.isPossible(lazyResult.unexplored) {
		t.Fatalf("expected equal verdicts in all crashes for %s", condition)
	}
}

// A cache whose key omits a parameter confuses two comparisons that differ only in it.
func TestComparisonsThatDifferInOneParameterMatchStockInterpreter(t *testing.T) {
	functions, operands := comparisonParameters[5], comparisonParameters[6]
	for seed := range 2 * len(functions) * len(operands) {
		g := generator{rand.New(rand.NewPCG(uint64(seed), 0))}
		var first []string
		for _, values := range comparisonParameters[:5] {
			first = append(first, g.pickString(values...))
		}
		first = append(first, functions[seed%len(functions)], operands[seed/len(functions)%len(operands)])
		for index, values := range comparisonParameters {
			second := slices.Clone(first)
			second[index] = values[(slices.Index(values, first[index])+1)%len(values)]
			requireSameTruth(t, fmt.Sprintf("(%s) != (%s)", formatComparison(first), formatComparison(second)))
		}
	}
}

func TestPairsOfLazyChecksumsMatchStockInterpreter(t *testing.T) {
	formats := []string{"io.crc32(X)", "io.crc32(X) ^ 0xffffffff", "io.crc32c(X)", "str(io.crc32(X))", `"%x" % io.crc32(X)`, "io.sha256(X)"}
	for index, first := range formats {
		for _, second := range formats[index:] {
			for _, other := range []string{"data", "data[:8192] + versions[1][8192:]"} {
				requireSameTruth(t, strings.ReplaceAll(first, "X", "data")+" == "+strings.ReplaceAll(second, "X", other))
			}
		}
	}
}

// With 18 unsynced pages neither enumeration nor the exact solution of short data applies, so equality of the contents is the reference.
func TestChecksumOfOneMixtureSelectsExactlyThatMixture(t *testing.T) {
	const source = `
def encode_sum(number): return bytes([number >> shift & 255 for shift in (0, 8, 16, 24)])
def get_mixture(io, mask):
    data = b""
    for index in range(18): data += io.pattern("%%d/%%d" %% (mask >> index & 1, index), 4096)
    return data
def compute_field(io, data): return %s
def is_valid(io, data, field): return %s
def setup(io):
    io.write(io.create("/data"), 0, get_mixture(io, 0))
    io.write(io.create("/field"), 0, compute_field(io, get_mixture(io, 0x2c9b4)))
def run(io, rank): io.write(io.open("/data"), 0, get_mixture(io, -1))
def check(io):
    data, field, mixture = io.read_file("/data"), io.read_file("/field"), get_mixture(io, 0x2c9b4)
    %s
    is_accepted = is_valid(io, data, field)
    %s
    if is_accepted != (data == mixture): fail("the checksum and the comparison disagree")
`
	const equality, computation = "compute_field(io, data) == field", "compute_field(io, mixture)"
	for _, test := range []struct{ field, validation string }{
		{"bytes(io.sha256(data))", equality},
		{"bytes(str(io.crc32c(data)))", equality},
		{"encode_sum(io.crc32(data))", equality},
		{"encode_sum(io.crc32(data))", "io.crc32(data + field) == 0x2144df1c"},
		{"encode_sum(~io.crc32(data))", "io.crc32(data + field) == 0xffffffff"},
	} {
		// The check computes the checksum of the mixture before the comparison, after it, or never.
		orders := [][2]string{{computation, "pass"}, {"pass", computation}}
		if strings.Contains(test.field, "crc32") {
			orders = append(orders, [2]string{"pass", "pass"})
		}
		for _, order := range orders {
			requireLazyVerdict(t, fmt.Sprintf(source, test.field, test.validation, order[0], order[1]), false)
		}
	}
}
