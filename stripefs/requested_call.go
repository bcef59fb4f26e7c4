package stripefs

import "lakemoor.example/crashcut/sdk/instrument"

// This file lets an interpreter trace the calls of its script, so that their records do not depend on the methods that perform them.

// requestState is the part of a Session that its interpreter controls.
type requestState struct {
	// requestedCall is the record of the TraceRequestedCall in progress, or nil.
	requestedCall *instrument.Call
	// needsIDs is whether requestedCall has begun without a FileID.
	needsIDs bool
	// libraryCallName is the argument of the RunLibraryCall in progress, or "". hasLibraryRecord is its result so far.
	libraryCallName  string
	hasLibraryRecord bool
	// observeCall is the observer of that RunLibraryCall, or nil.
	observeCall CallObserver
}

// CallObserver gets the arguments of a call before it starts. end, unless nil, gets its record after it has returned.
type CallObserver func(details instrument.Call) (end func(details instrument.Call, isSuccessful bool))

// TraceRequestedCall is TraceCall, but the calls that function makes have no records of their own, and so permit no crash state.
// Unless details has a FileID, it gets the IDs that the last of them with its name reports.
func (s *Session) TraceRequestedCall(details instrument.Call, function func(details *instrument.Call) error) error {
	return s.TraceCall(details, func(details *instrument.Call) error {
		s.requestedCall, s.needsIDs = details, details.FileID == 0
		defer func() { s.requestedCall = nil }()
		return function(details)
	})
}

// runInRequestedCall is TraceCall during a TraceRequestedCall.
func (s *Session) runInRequestedCall(details instrument.Call, function func(details *instrument.Call) error) error {
	if requested := s.requestedCall; requested.Name == details.Name && s.needsIDs {
		defer func() { // The recorder can unwind a killed rank with a panic.
			details.Path, details.NewPath, details.Offset, details.Data = requested.Path, requested.NewPath, requested.Offset, requested.Data
			*requested = details
		}()
	}
	return function(&details)
}

// RunLibraryCall runs function, whose calls have their own records, and reports whether one with the given name has succeeded.
// Only such a call uses the argument of SetNextSite.
func (s *Session) RunLibraryCall(name string, observe CallObserver, function func() error) (hasRecord bool, err error) {
	s.libraryCallName, s.hasLibraryRecord, s.observeCall = name, false, observe
	defer func() { s.libraryCallName, s.observeCall = "", nil }()
	err = function()
	return s.hasLibraryRecord, err
}

// GetNextSite returns the argument of SetNextSite, until a call has used it.
func (s *Session) GetNextSite() instrument.Site { return s.nextSite }

// GetID returns the ID of the file.
func (f *File) GetID() ID { return f.entry.ID }
