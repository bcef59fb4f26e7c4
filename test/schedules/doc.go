// Package schedules compares the contract graph and the selection of executions with many recorded executions.
package schedules
