package report

import (
	"cmp"
)

// IDLength is the number of hexadecimal digits in the IDs of a finding.
const IDLength = 12

// GetCauseID returns CauseID, or ID for a finding that was stored without one.
func (f Finding) GetCauseID() string { return cmp.Or(f.CauseID, f.ID) }

// GetFormerID returns the ID that the finding has in a report of engine version 3.
func (f Finding) GetFormerID() string { return cmp.Or(f.FormerID, f.GetCauseID()) }

// SitePrefixLength is the number of leading digits of an ID that do not depend on what the mistake can damage.
const SitePrefixLength = 7

// IsSameSite reports whether the IDs a and b name the same call at fault, perhaps with different consequences.
func IsSameSite(a, b string) bool { return GetSitePrefix(a) == GetSitePrefix(b) }

// GetSitePrefix returns the part of id that names the call at fault.
func GetSitePrefix(id string) string { return id[:min(len(id), SitePrefixLength)] }
