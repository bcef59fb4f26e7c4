package script

import (
	"slices"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// An operation is one interpreter step whatever the size of its result, so a short loop that doubles a value would exhaust any
// memory. The interpreter has no hook for that. A program therefore passes an operand of each such operation through a wrapper.

const (
	// concatenationLimit bounds the bytes of a concatenation, and shorterOperandLimit those of its shorter operand.
	concatenationLimit, shorterOperandLimit = 2 << 30, 256 << 20
	// productBitLimit bounds the product of two integers.
	productBitLimit = 1 << 24
	// copiedLengthPerStep is the length of a result that counts as one interpreter step.
	copiedLengthPerStep = 4096
)

// ExceedsConcatenationLimit reports whether restart and check refuse to concatenate bytes or strings of these lengths.
func ExceedsConcatenationLimit(leftLength, rightLength int64) bool {
	return leftLength+rightLength >= concatenationLimit || min(leftLength, rightLength) >= shorterOperandLimit
}

// CountCopySteps returns the interpreter steps that restart and check charge for the result of a concatenation or repetition.
func CountCopySteps(result starlark.Value) int { return starlark.Len(result) / copiedLengthPerStep }

// FindSizeLimit returns the reason for which restart and check refuse to apply operator to left and right, or "".
func FindSizeLimit(operator syntax.Token, left, right starlark.Value) string {
	if _, isInteger := left.(starlark.Int); isInteger && operator == syntax.STAR {
		left, right = right, left
	}
	switch left.(type) {
	case starlark.String, starlark.Bytes:
		if operator == syntax.PERCENT && (ExceedsFormatLimit(right) || estimateKeyedFields(left, right) >= textLengthLimit) {
			return textLimitReason
		}
		if operator == syntax.PLUS && left.Type() == right.Type() &&
			ExceedsConcatenationLimit(int64(starlark.Len(left)), int64(starlark.Len(right))) {
			return "a concatenation has at least 2 GiB, or two operands of at least 256 MiB"
		}
	case *starlark.List, starlark.Tuple:
		if operator == syntax.PLUS && left.Type() == right.Type() {
			return findExtensionLimit(left, right)
		}
		if operator != syntax.STAR {
			return ""
		}
		if count, err := starlark.AsInt32(right); err == nil && starlark.Len(left)*count > rangeLengthLimit {
			return describeLengthLimit("a repeated " + left.Type())
		}
	case starlark.Int:
		if operator == syntax.STAR && countLargeIntegerBits(left)+countLargeIntegerBits(right) > productBitLimit {
			return "a product of integers has more than 16777216 bits"
		}
	}
	return ""
}

func findExtensionLimit(sequence, added starlark.Value) string {
	if starlark.Len(added) > rangeLengthLimit-starlark.Len(sequence) {
		return describeLengthLimit("an extended " + sequence.Type())
	}
	return ""
}

// countLargeIntegerBits returns 0 unless value is an integer beyond int64.
func countLargeIntegerBits(value starlark.Value) int {
	if integer, isInteger := value.(starlark.Int); isInteger {
		if _, isSmall := integer.Int64(); !isSmall {
			return integer.BigInt().BitLen()
		}
	}
	return 0
}

// wrapperStepCount is the number of interpreter steps that the call of a wrapper adds to a program.
const wrapperStepCount = 2

// newLimitWrapper returns a function of one operand that is wrap in restart and check, and otherwise the identity. name must be
// no identifier, so that a script can neither use nor shadow it.
func newLimitWrapper(name string, wrap func(*starlark.Thread, starlark.Value) (starlark.Value, error)) *starlark.Builtin {
	return starlark.NewBuiltin(name,
		func(thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
			if thread.Steps -= wrapperStepCount; !readsCrashedFiles(thread) {
				return arguments[0], nil
			}
			return wrap(thread, arguments[0])
		})
}

var (
	rightOperandWrapper = newLimitWrapper("<right operand>", func(thread *starlark.Thread, operand starlark.Value) (starlark.Value, error) {
		return limitedOperand{operand, thread, false}, nil
	})
	addendWrapper = newLimitWrapper("<addend>", func(thread *starlark.Thread, operand starlark.Value) (starlark.Value, error) {
		return limitedOperand{operand, thread, true}, nil
	})
	receiverWrapper = newLimitWrapper("<receiver>", func(_ *starlark.Thread, receiver starlark.Value) (starlark.Value, error) {
		if list, isList := receiver.(*starlark.List); isList {
			return extendedList{list}, nil
		}
		return receiver, nil
	})
	iterableWrapper = newLimitWrapper("<iterable>", func(thread *starlark.Thread, iterable starlark.Value) (starlark.Value, error) {
		if IsLongRange(iterable) {
			return nil, newLimit(thread, describeLengthLimit("the range in a call"))
		}
		return iterable, nil
	})
	limitWrappers = []*starlark.Builtin{
		rightOperandWrapper, addendWrapper, receiverWrapper, iterableWrapper, stringReceiverWrapper, formatOperandWrapper, templateWrapper,
	}
)

// addLimitWrappers adds the operands of node that need one of limitWrappers to wrapperNames.
func addLimitWrappers(node syntax.Node, wrapperNames map[*syntax.Expr]string) {
	switch node := node.(type) {
	case *syntax.BinaryExpr:
		if node.Op == syntax.STAR || node.Op == syntax.PLUS && !isIntegerLiteral(node.X) && !isIntegerLiteral(node.Y) {
			wrapperNames[&node.Y] = rightOperandWrapper.Name()
		} else if node.Op == syntax.PERCENT && !isIntegerLiteral(node.Y) {
			wrapperNames[&node.Y] = formatOperandWrapper.Name()
			if literal, isLiteral := node.X.(*syntax.Literal); !isLiteral || strings.Contains(literal.Raw, "(") {
				wrapperNames[&node.X] = templateWrapper.Name()
			}
		}
	case *syntax.AssignStmt:
		switch {
		case node.Op == syntax.STAR_EQ:
			wrapperNames[&node.RHS] = rightOperandWrapper.Name()
		case node.Op == syntax.PLUS_EQ && !isIntegerLiteral(node.RHS):
			wrapperNames[&node.RHS] = addendWrapper.Name()
		case node.Op == syntax.PERCENT_EQ && !isIntegerLiteral(node.RHS):
			wrapperNames[&node.RHS] = formatOperandWrapper.Name()
		}
	case *syntax.DotExpr:
		if node.Name.Name == "extend" {
			wrapperNames[&node.X] = receiverWrapper.Name()
		} else if slices.Contains(textMethodNames, node.Name.Name) {
			wrapperNames[&node.X] = stringReceiverWrapper.Name()
		}
	case *syntax.CallExpr:
		method, _ := node.Fn.(*syntax.DotExpr)
		fillsSet := method != nil && FillsSet(method.Name.Name)
		for index, argument := range node.Args {
			switch argument := argument.(type) {
			case *syntax.UnaryExpr:
				if argument.Op == syntax.STAR {
					wrapperNames[&argument.X] = iterableWrapper.Name()
				}
			case *syntax.BinaryExpr: // It may be a keyword argument, and no operator returns a range.
			default:
				if fillsSet {
					wrapperNames[&node.Args[index]] = iterableWrapper.Name()
				}
			}
		}
	}
}

// FillsSet reports whether the method of a set with that name traverses the elements of its arguments.
func FillsSet(methodName string) bool {
	return slices.Contains([]string{"difference", "intersection", "issubset", "issuperset", "symmetric_difference", "union", "update"}, methodName)
}

func isIntegerLiteral(expression syntax.Expr) bool {
	literal, isLiteral := expression.(*syntax.Literal)
	return isLiteral && literal.Token == syntax.INT
}

// limitedOperand is the right operand of + or *. It serves no other operation.
type limitedOperand struct {
	starlark.Value
	thread *starlark.Thread
	// isInPlace marks the operand of +=.
	isInPlace bool
}

// Binary implements starlark.HasBinary.
func (o limitedOperand) Binary(operator syntax.Token, left starlark.Value, _ starlark.Side) (starlark.Value, error) {
	if list, isList := left.(*starlark.List); isList && o.isInPlace {
		if _, isIterable := o.Value.(starlark.Iterable); isIterable {
			_, err := limitedExtend.BindReceiver(list).CallInternal(o.thread, starlark.Tuple{o.Value}, nil)
			return list, err
		}
	}
	if reason := FindSizeLimit(operator, left, o.Value); reason != "" {
		return nil, newLimit(o.thread, reason)
	}
	result, err := starlark.Binary(operator, left, o.Value)
	o.thread.Steps += uint64(CountCopySteps(result))
	return result, err
}

// extendedList is the receiver of the method extend. It serves no other operation.
type extendedList struct{ starlark.Value }

// Attr implements starlark.HasAttrs.
func (l extendedList) Attr(string) (starlark.Value, error) {
	return limitedExtend.BindReceiver(l.Value), nil
}

// AttrNames implements starlark.HasAttrs.
func (extendedList) AttrNames() []string { return []string{limitedExtend.Name()} }

var limitedExtend = starlark.NewBuiltin("extend",
	func(thread *starlark.Thread, method *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
		for _, added := range arguments {
			if reason := findExtensionLimit(method.Receiver(), added); reason != "" {
				return nil, newLimit(thread, reason)
			}
		}
		stock, _ := method.Receiver().(*starlark.List).Attr(method.Name()) // Every list has the method.
		return stock.(*starlark.Builtin).CallInternal(thread, arguments, keywords)
	})
