package pattern

import "github.com/klauspost/cpuid/v2"

// vectorSize is the number of bytes in an AVX-512 register.
const vectorSize = 64

var hasVectorMultiplication = cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512DQ)

// fillVectors is Fill for a prefix of data, and returns the length of that prefix.
func fillVectors(data []byte, counter uint64) int {
	if !hasVectorMultiplication || len(data) < vectorSize {
		return 0
	}
	var products [vectorSize / WordSize]uint64
	for index := range products {
		products[index] = (counter + uint64(index)) * multiplier0
	}
	step := uint64(multiplier0)
	mixProducts(&data[0], len(data)/vectorSize, &products, step*uint64(len(products)), multiplier1, multiplier2)
	return len(data) &^ (vectorSize - 1)
}

// mixProducts stores mixProduct of each of products, and adds step to them, vectorCount times.
//
//go:noescape
func mixProducts(output *byte, vectorCount int, products *[vectorSize / WordSize]uint64, step, firstMultiplier, secondMultiplier uint64)
