package stripefs

import "lakemoor.example/crashcut/sdk/instrument"

// TraceSkippedCall records details as a successful call on f that makes no request. The caller of a method uses it if that has returned
// without a record of its arguments, so that the oracle requires their effect.
func (f *File) TraceSkippedCall(details instrument.Call) {
	_ = f.session.TraceCall(details, func(details *instrument.Call) error {
		details.Path, details.FileID = f.path, uint64(f.entry.ID)
		return nil
	})
}

// GetNextSite returns the argument of SetNextSite, until a call has used it.
func (s *Session) GetNextSite() instrument.Site { return s.nextSite }
