package lazy

import (
	"math/rand/v2"
	"slices"
	"testing"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/checksum"
)

// applyToDigest returns the function of c that expression defines, and its result for a digest, which is nil if that is no digest.
func applyToDigest(t *testing.T, algorithm checksum.Algorithm, expression string) (*starlark.Function, *digest) {
	t.Helper()
	e := newTestEvaluator(t, newTruthTables(1), "def compute(c): return "+expression)
	operand := &digest{subject: &subject{algorithm: algorithm, data: starlark.Bytes("")}, format: e.formats.GetPlainFormat(algorithm)}
	result, _ := e.runFlow(func() value { return e.callValue(e.call.Function, []value{operand}, nil) }).(*digest)
	return e.call.Function, result
}

// drawSum returns a checksum with any number of leading zeros or ones.
func drawSum(random *rand.Rand, algorithm checksum.Algorithm) (sum checksum.Sum) {
	for len(sum) < algorithm.GetSumLength() {
		sum += checksum.NewCRCSum(random.Uint32()>>random.IntN(33) ^ -uint32(random.IntN(2)))
	}
	return sum
}

func TestListedEncodingsAreInvertedExactly(t *testing.T) {
	for algorithm, expressions := range map[checksum.Algorithm][]string{
		checksum.CRC32: {
			`c`, `c & 0x7fffffff`, `c ^ 0xffffffff`, `~c & 0xffffffff`, `-c % (1 << 32)`, `c - 77`, `1000 - c`, `c * 4 + 1`, `int(c) // 2`,
			`((c >> 15 | c << 17) + 0xa282ead8) & 0xffffffff`, `(c % 65536) * 65536 + c // 65536`, `str(c + 5)`, `repr(c)`,
			`bytes([c >> shift & 255 for shift in (0, 8, 16, 24)])[::-1]`, `b"x" + bytes("%x" % c)`, `"%s=%X%%%d" % ("sum", c, 7)`,
			`("0000000%x" % c)[-8:].upper()`, `("crc " + str(c) + " " * 16)[:16]`, `"0" * (10 - len(str(c))) + str(c)`,
			`"{}:{}".format(1, c)`, `str(c - 1)`, `("%x" % (c + (1 << 32)))[1:]`, `int("%x" % (c | 1 << 32), 16)`,
			`(str(c) + "0" * 9)[:10]`, `"%o" % c`, `"".join(["0123456789abcdef"[c >> shift & 15] for shift in range(0, 32, 4)])`,
			`"".join(["%x%x" % (c >> shift + 4 & 15, c >> shift & 15) for shift in range(0, 32, 8)])`,
		},
		checksum.SHA256: {`c`, `bytes(c)`, `str(bytes(c + "\n"))`, `c[:16]`, `c[-8:].upper()`, `"sha256:%s" % c`, `str(int(c[:12], 16))`},
	} {
		random := rand.New(rand.NewPCG(1, 1))
		for _, expression := range expressions {
			function, result := applyToDigest(t, algorithm, expression)
			if result == nil || !result.format.IsInjective {
				t.Errorf("%s is no injective format of %v", expression, algorithm)
				continue
			}
			for range 300 {
				sum := drawSum(random, algorithm)
				stored, err := starlark.Call(new(starlark.Thread), function, starlark.Tuple{script.ConvertSum(algorithm, sum)}, nil)
				if err != nil {
					t.Fatal(err)
				}
				sums, mask := result.format.DecodeValue(stored)
				isFound := slices.ContainsFunc(sums, func(decoded checksum.Sum) bool {
					listKnown := func() []checksum.Sum { return []checksum.Sum{sum} }
					return slices.Contains(storedSum{algorithm, decoded, mask}.listSums(listKnown), sum)
				})
				if length := starlark.Len(stored); !isFound || length < result.format.MinimumLength || length > result.format.MaximumLength {
					t.Fatalf("%s maps %x to %v, which decodes to %x in the format %+v", expression, sum, stored, sums, result.format)
				}
			}
		}
	}
}

func TestOtherOperationsAreNotInjective(t *testing.T) {
	for algorithm, expressions := range map[checksum.Algorithm][]string{
		checksum.CRC32: {
			`c & 0xffff`, `c % 4294967291`, `c * 3`, `c ^ c >> 1`, `str(c)[:9]`, `("%x" % c)[1:]`, `len(str(c))`, `(c + 1) >> 1`,
			`abs(c - 5)`, `c * min(c, 1)`, `str(c).lstrip("1")`, `"%d%x" % (c, c)`, `str(c - 1)[1:]`,
		},
		checksum.SHA256: {`c[:7]`, `"abc".removeprefix(c)`, `c.replace("0" * 20, "")`, `c.strip("x")`, `c.removeprefix("1234567890")`},
	} {
		for _, expression := range expressions {
			if _, result := applyToDigest(t, algorithm, expression); result != nil && result.format.IsInjective {
				t.Errorf("%s counts as an injective format of %v", expression, algorithm)
			}
		}
	}
}
