// Package scale compares the class engine with concrete runs on inputs that exceed its thresholds: long files, long histories,
// many names, wide formulas. They have too many states to enumerate, so the tests select pairs and compare every single result.
package scale
