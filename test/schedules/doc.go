// Package schedules compares the relaxed graph and the selection of executions with many recorded executions.
package schedules
