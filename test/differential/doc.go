// Package differential holds only tests. They record seeded random workloads, and compare both
// engines with package reference, and the contract oracle with a naive reading of the contract.
// docs/testing.md gives the commands for long runs.
package differential
