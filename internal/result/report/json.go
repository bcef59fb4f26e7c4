package report

import "encoding/json"

// Findings is a list whose JSON form is [] when it is nil.
type Findings []Finding

// MarshalJSON implements json.Marshaler.
func (f Findings) MarshalJSON() ([]byte, error) { return json.Marshal(replaceNil([]Finding(f))) }

// MarshalJSON implements json.Marshaler. It prints nil lists as [].
func (f Finding) MarshalJSON() ([]byte, error) {
	type fields Finding
	f.Files, f.CrashedServers, f.Orderings = replaceNil(f.Files), replaceNil(f.CrashedServers), replaceNil(f.Orderings)
	return json.Marshal(fields(f))
}

// MarshalJSON implements json.Marshaler. It prints nil lists as [].
func (c Crash) MarshalJSON() ([]byte, error) {
	type fields Crash
	c.Cut, c.Lost = replaceNil(c.Cut), replaceNil(c.Lost)
	return json.Marshal(fields(c))
}

func replaceNil[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
