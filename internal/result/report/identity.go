package report

import (
	"cmp"
	"fmt"
	"strconv"
)

// IDLength is the number of hexadecimal digits in the IDs of a finding.
const IDLength = 12

// GetCauseID returns CauseID, or ID for a finding that was stored without one.
func (f Finding) GetCauseID() string { return cmp.Or(f.CauseID, f.ID) }

// GetFormerID returns the ID that the finding has in a report of engine version 3.
func (f Finding) GetFormerID() string { return cmp.Or(f.FormerID, f.GetCauseID()) }

// getMergeKey returns the key under which a summary combines findings. A suite has one finding per cause.
func (f Finding) getMergeKey() string {
	if f.Workload != nil {
		return f.GetCauseID()
	}
	return f.ID
}

// addIDs returns the sum of two IDs. The ID of a suite's finding is the sum over the executions that have its
// cause, so a further bug at the same code site changes it.
func addIDs(a, b string) string {
	first, _ := strconv.ParseUint(a, 16, 64)
	second, _ := strconv.ParseUint(b, 16, 64)
	return fmt.Sprintf("%0*x", IDLength, (first+second)%(1<<(4*IDLength)))
}
