// Package remote is the rank of a program that runs as one process per rank. Each process forwards its calls to the
// launcher over an inherited socket, and recorder.RunProgram applies them to the real rank.
package remote

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

const (
	// RankVariable holds the protocol version, the rank's index and the number of ranks.
	RankVariable = "CRASHCUT_RANK"
	// RankVariableFormat is the format of its value.
	RankVariableFormat = "v1 %d/%d"
	// InheritedDescriptor is the first of exec.Cmd.ExtraFiles.
	InheritedDescriptor = 3
)

// Method selects what a Request does.
type Method uint8

// The methods. The first six are those of instrument.Rank.
const (
	ExchangeMethod Method = iota + 1
	SleepMethod
	AllGatherMethod
	BeginCallMethod
	EndCallMethod
	MarkMethod
	DeclareTargetMethod
	// UnconfinedInvocationMethod is sent by a build that does not enter a sandbox.
	UnconfinedInvocationMethod
	// PartMethod appends Value to an encoded request, which LastPartMethod completes.
	PartMethod
	LastPartMethod
	DeclareArgumentsMethod
	// GetDirectoryPlacementMethod and GetFilePlacementMethod return the server of the path in Name, or no value.
	GetDirectoryPlacementMethod
	GetFilePlacementMethod
)

// requestPartSize is the size of the parts of a request that exceeds wire.MaximumMessageSize.
const requestPartSize = 64 << 20

// Request is one call of a rank.
type Request struct {
	Method       Method
	Requests     []wire.Request
	Duration     time.Duration
	Name         string
	Value        []byte
	Site         trace.Site
	Details      trace.Call
	IsSuccessful bool
}

var (
	// ErrKilled unwinds a killed rank: as an error until it has ended its open calls, and then as a panic.
	ErrKilled = errors.New("the rank has been killed")
	// ErrRankEnded is the result of a collective call that a rank will never make, because of a fault.
	ErrRankEnded = fmt.Errorf("another rank has ended: %w", syscall.ECONNABORTED)
)

// FaultErrors are the errors that a program receives. Any other one ends it. The last one that matches applies.
var FaultErrors = []error{wire.ErrConnectionLost, ErrRankEnded, ErrKilled}

// FaultResponse replaces the values of a response. ErrorIndex indexes FaultErrors.
type FaultResponse struct {
	Values     [][]byte
	ErrorIndex int
}

// Connect implements instrument.ConnectRank.
func Connect() (*Rank, error) {
	value, isSet := os.LookupEnv(RankVariable)
	if !isSet {
		return nil, errors.New(RankVariable + " is not set: start this program with `crashcut record --ranks N --output FILE -- PROGRAM`")
	}
	rank := &Rank{}
	if _, err := fmt.Sscanf(value, RankVariableFormat, &rank.index, &rank.count); err != nil {
		return nil, fmt.Errorf("%s=%q is from another version of the SDK: %w", RankVariable, value, err)
	}
	syscall.CloseOnExec(InheritedDescriptor)
	rank.connection = wire.NewConnection(os.NewFile(InheritedDescriptor, "launcher"))
	return rank, nil
}

// Rank implements instrument.Rank.
type Rank struct {
	index, count int
	connection   *wire.Connection
	// err is the first error. Methods without a result leave it for the next method that has one.
	err error
	// faultErr is the element of FaultErrors in the last response, or nil.
	faultErr error
}

func (r *Rank) forwardRequest(request Request) (values [][]byte) {
	var message []byte
	if r.err == nil {
		message, r.err = wire.Encode(request)
	}
	if len(message) > wire.MaximumMessageSize {
		for ; len(message) > requestPartSize; message = message[requestPartSize:] {
			r.forwardRequest(Request{Method: PartMethod, Value: message[:requestPartSize]})
		}
		return r.forwardRequest(Request{Method: LastPartMethod, Value: message})
	}
	if r.err == nil {
		message, r.err = r.connection.Call(message)
	}
	if r.faultErr = nil; r.err == nil && wire.Decode(message, &values) != nil {
		var response FaultResponse
		r.err = wire.Decode(message, &response)
		values, r.faultErr = response.Values, FaultErrors[response.ErrorIndex]
	}
	return values
}

// GetIndex implements instrument.Rank.
func (r *Rank) GetIndex() int { return r.index }

// GetCount implements instrument.Rank.
func (r *Rank) GetCount() int { return r.count }

// Exchange implements instrument.Rank.
func (r *Rank) Exchange(requests []wire.Request) ([][]byte, error) {
	responses := r.forwardRequest(Request{Method: ExchangeMethod, Requests: requests})
	return responses, cmp.Or(r.err, r.faultErr)
}

// AllGather implements instrument.Rank.
func (r *Rank) AllGather(name string, value []byte) ([][]byte, error) {
	values := r.forwardRequest(Request{Method: AllGatherMethod, Name: name, Value: value})
	return values, cmp.Or(r.err, r.faultErr)
}

// Sleep implements instrument.Rank.
func (r *Rank) Sleep(duration time.Duration) {
	r.forwardRequest(Request{Method: SleepMethod, Duration: duration})
}

// BeginCall implements instrument.Rank.
func (r *Rank) BeginCall(name string, site trace.Site) {
	r.forwardRequest(Request{Method: BeginCallMethod, Name: name, Site: site})
}

// EndCall implements instrument.Rank.
func (r *Rank) EndCall(details trace.Call, isSuccessful bool) {
	r.forwardRequest(Request{Method: EndCallMethod, Details: details, IsSuccessful: isSuccessful})
}

// Mark implements instrument.Rank.
func (r *Rank) Mark(label string) {
	r.forwardRequest(Request{Method: MarkMethod, Name: label})
}

// GetPlacement is the method of instrument.RecordedRank.
func (r *Rank) GetPlacement(path string, isFile bool) (server int, isPlaced bool) {
	request := Request{Method: GetDirectoryPlacementMethod, Name: path}
	if isFile {
		request.Method = GetFilePlacementMethod
	}
	values := r.forwardRequest(request)
	isPlaced = len(values) == 1 && wire.Decode(values[0], &server) == nil
	return server, isPlaced
}

// DeclareTarget names the program at path, with its disk format and encoded arguments, as the target of the trace.
func (r *Rank) DeclareTarget(diskFormat, path string, arguments []byte) error {
	r.forwardRequest(Request{Method: DeclareTargetMethod, Name: diskFormat, Value: []byte(path)})
	r.forwardRequest(Request{Method: DeclareArgumentsMethod, Value: arguments})
	return r.err
}
