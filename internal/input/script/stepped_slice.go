package script

import (
	"encoding/binary"
	"math"
	"unsafe"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/base/heap"
)

// The interpreter builds data[i:j:k] by appending single bytes, which allocates six times the result. A program therefore passes
// the operand of each slice with a step through a function that wraps strings and bytes.

// steppedOperandName is no identifier, so a script can neither use nor shadow it.
const steppedOperandName = "<stepped operand>"

// SliceOperandWrapper returns a value with the same slices as its argument. That value serves no other operation.
var SliceOperandWrapper = starlark.NewBuiltin(steppedOperandName,
	func(_ *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
		return wrapSliceOperand(arguments[0]), nil
	})

// CompileFile is starlark.FileProgram with wrapped operands. It adds their functions to predeclared, and leaves no call of those in tree.
func CompileFile(tree *syntax.File, predeclared starlark.StringDict) (*starlark.Program, error) {
	wrapperNames := map[*syntax.Expr]string{}
	syntax.Walk(tree, func(node syntax.Node) bool {
		if slice, isSlice := node.(*syntax.SliceExpr); isSlice {
			addSliceWrappers(slice, wrapperNames)
		}
		addLimitWrappers(node, wrapperNames)
		return true
	})
	ends := map[*syntax.Expr]syntax.Position{}
	for operand := range wrapperNames {
		ends[operand] = syntax.End(*operand)
	}
	for operand, name := range wrapperNames {
		defer func(original syntax.Expr) { *operand = original }(*operand)
		end := ends[operand]
		*operand = &syntax.CallExpr{Fn: &syntax.Ident{NamePos: end, Name: name}, Lparen: end, Args: []syntax.Expr{*operand}, Rparen: end}
	}
	predeclared[steppedOperandName], predeclared[SliceBoundWrapper.Name()] = SliceOperandWrapper, SliceBoundWrapper
	for _, wrapper := range limitWrappers {
		predeclared[wrapper.Name()] = wrapper
	}
	return starlark.FileProgram(tree, predeclared.Has)
}

// SliceBoundWrapper is ClampSliceBound as a function of a script.
var SliceBoundWrapper = starlark.NewBuiltin("<slice bound>",
	func(_ *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
		return ClampSliceBound(arguments[0]), nil
	})

// ClampSliceBound returns an equivalent of bound that fits 32 bits. The language permits a bound of any size, as a torn
// length gives, whereas the interpreter raises an error.
func ClampSliceBound(bound starlark.Value) starlark.Value {
	if integer, isInteger := bound.(starlark.Int); isInteger {
		if _, err := starlark.AsInt32(integer); err != nil {
			return starlark.MakeInt(integer.Sign() * math.MaxInt32)
		}
	}
	return bound
}

func addSliceWrappers(slice *syntax.SliceExpr, wrapperNames map[*syntax.Expr]string) {
	if slice.Step != nil {
		wrapperNames[&slice.X] = steppedOperandName
	}
	for _, bound := range []*syntax.Expr{&slice.Lo, &slice.Hi} {
		if *bound != nil {
			wrapperNames[bound] = SliceBoundWrapper.Name()
		}
	}
}

func wrapSliceOperand(operand starlark.Value) starlark.Value {
	switch operand := operand.(type) {
	case starlark.Bytes:
		return sliceOperand[starlark.Bytes]{operand}
	case starlark.String:
		return sliceOperand[starlark.String]{operand}
	}
	return operand
}

type text interface {
	~string
	starlark.Sliceable
}

// sliceOperand wraps a T.
type sliceOperand[T text] struct{ starlark.Sliceable }

// Slice implements starlark.Sliceable.
func (o sliceOperand[T]) Slice(start, end, step int) starlark.Value {
	if step == 1 || start == end {
		return o.Sliceable.Slice(start, end, step)
	}
	source := string(o.Sliceable.(T))
	result := heap.AllocateUninitialized((max(end-start, start-end)-1)/max(step, -step) + 1)
	index := 0
	for ; step == -1 && index+8 <= len(result); index += 8 {
		binary.BigEndian.PutUint64(result[index:], binary.LittleEndian.Uint64([]byte(source[start-index-7:][:8])))
	}
	for ; index < len(result); index++ {
		result[index] = source[start+index*step]
	}
	return T(unsafe.String(unsafe.SliceData(result), len(result)))
}
