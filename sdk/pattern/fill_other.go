//go:build !amd64

package pattern

func fillVectors([]byte, uint64) int { return 0 }
