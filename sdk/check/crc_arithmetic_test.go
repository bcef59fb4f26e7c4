package check

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/trace"
)

func TestCRCArithmeticIsRecognizedInSource(t *testing.T) {
	for source, expected := range map[string]bool{
		"def f(a, b):\n for x in b: a ^= x":                                  true,
		"def f(a, b):\n while a: a = a >> 1 ^ b":                             true,
		"def f(a, b): return f(a >> 1 ^ b, b) if a else 0":                   true,
		"def f(a, b): return g(a ^ b)\ndef g(a): return f(a, a)":             true,
		"def f(a, b): return a ^ b\ndef g(a): return [f(x, x) for x in a]":   true,
		"f = lambda a, b: a ^ b":                                             true,
		"M = 1\ndef f(a, M): return [x ^ M for x in a]":                      true,
		"def f(a): return a << 1 ^ 0x104c11db7":                              true,
		"def f(a): return (a ^ 0x1db710641) >> 1":                            true,
		"P = 0x82f6 << 16 | 0x3b78":                                          true,
		"def f(a, b): return a ^ b":                                          false,
		"M = 0xa282ead8\ndef f(a): return [x ^ M ^ 0xffffffff for x in a]":   false,
		"def f(a, b): return [x for x in a if (x ^ b) == 0]":                 false,
		"def f(a, b):\n for x in b: a = (a * 1103515245 + x << 8) % 0xfffff": false,
	} {
		text := strings.Join([]string{source, "def setup(io): pass", "def run(io, rank): pass", "def check(io): pass\n"}, "\n")
		loaded, err := script.Load(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(text)}})
		if err != nil {
			t.Fatal(err)
		}
		if actual := mayComputeCRC(loaded); actual != expected {
			t.Errorf("mayComputeCRC(%q) = %t, expected %t", source, actual, expected)
		}
	}
}
