// Package conformance tests the persistence models against litmus tests and against crashes of real,
// loop-mounted file systems. It has no code outside its tests.
package conformance
