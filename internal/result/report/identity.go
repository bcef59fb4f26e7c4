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

// GetAcceptanceID returns the ID that an accepted risk must name.
func (f Finding) GetAcceptanceID() string { return cmp.Or(f.AcceptanceID, f.ID) }

func addIDs(a, b string) string {
	first, _ := strconv.ParseUint(a, 16, 64)
	second, _ := strconv.ParseUint(b, 16, 64)
	return fmt.Sprintf("%0*x", IDLength, (first+second)%(1<<(4*IDLength)))
}
