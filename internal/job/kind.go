package job

import (
	"context"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
)

// payloadVersion is the version of taggedPayload. A unit runs only on the version.Engine that has created it.
const payloadVersion = 4

// taggedPayload is the Payload of every unit but the root.
type taggedPayload struct {
	_         struct{} `cbor:",toarray"`
	Version   int
	Kind      string
	Arguments []byte
}

// Kind is the stored name of a type of unit whose payload holds a value of the type Arguments.
type Kind[Arguments any] string

// NewUnit returns a unit of the kind that may read blobs, of which it omits zero hashes.
func (k Kind[Arguments]) NewUnit(arguments Arguments, blobs ...digest.Hash) Unit {
	payload := taggedPayload{Version: payloadVersion, Kind: string(k), Arguments: codec.MustMarshal(arguments)}
	return Unit{Payload: codec.MustMarshal(payload), Blobs: slices.DeleteFunc(slices.Clone(blobs), digest.Hash.IsZero)}
}

// DecodeArguments is the inverse of NewUnit. It refuses an unknown field, which stands for work that this build would omit.
func (k Kind[Arguments]) DecodeArguments(unit Unit) (arguments Arguments, err error) {
	payload, err := decodePayload(unit.Payload)
	switch {
	case err != nil:
		return arguments, err
	case payload.Kind != string(k):
		return arguments, fmt.Errorf("the unit has the kind %.40q, expected %q", payload.Kind, k)
	}
	if err := codec.UnmarshalStrictly(payload.Arguments, &arguments); err != nil {
		return arguments, fmt.Errorf("invalid arguments of a unit of the kind %q: %w", k, err)
	}
	return arguments, nil
}

// Handler executes the units of one kind.
type Handler struct {
	kind    string
	execute Executor
}

// NewHandler returns the handler that decodes the arguments of a unit and passes them to execute.
func (k Kind[Arguments]) NewHandler(execute func(context.Context, Spec, Unit, Environment, Arguments) (Result, error)) Handler {
	return k.NewRawHandler(func(ctx context.Context, spec Spec, unit Unit, environment Environment) (Result, error) {
		arguments, err := k.DecodeArguments(unit)
		if err != nil {
			return Result{}, err
		}
		return execute(ctx, spec, unit, environment, arguments)
	})
}

// NewRawHandler returns the handler for an execute that calls DecodeArguments itself.
func (k Kind[Arguments]) NewRawHandler(execute Executor) Handler { return Handler{string(k), execute} }

// DispatchUnit executes a unit other than the root with the handler of its kind. An unknown kind or version is
// an error and not a result, because a worker of a later release may run the unit.
func DispatchUnit(ctx context.Context, spec Spec, unit Unit, environment Environment, handlers ...Handler) (Result, error) {
	payload, err := decodePayload(unit.Payload)
	if err != nil {
		return Result{}, err
	}
	for _, handler := range handlers {
		if handler.kind == payload.Kind {
			return handler.execute(ctx, spec, unit, environment)
		}
	}
	return Result{}, fmt.Errorf("this release runs no unit of the kind %.40q", payload.Kind)
}

func decodePayload(data []byte) (payload taggedPayload, err error) {
	if err := codec.Unmarshal(data, &payload); err != nil {
		return payload, fmt.Errorf("invalid unit payload %.16q: %w", data, err)
	}
	if payload.Version != payloadVersion {
		return payload, fmt.Errorf("the unit has the payload version %d, and this release writes version %d", payload.Version, payloadVersion)
	}
	return payload, nil
}
