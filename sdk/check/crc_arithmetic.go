package check

import (
	"hash/crc32"
	"math/big"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/script"
)

// mayComputeCRC reports whether loaded has a CRC polynomial as a constant, or may repeat an exclusive or of two variables.
// The trace of such a script may lack checksums that it has computed.
func mayComputeCRC(loaded *script.Script) bool {
	hasPolynomial, isCompared, variableXORs := false, map[syntax.Node]bool{}, map[syntax.Node]bool{}
	for _, module := range loaded.Modules {
		visitXOR := func(node syntax.Node, left, right syntax.Expr) {
			if !isCompared[node] && getIntegerConstant(module, left) == nil && getIntegerConstant(module, right) == nil {
				variableXORs[node] = true
			}
		}
		syntax.Walk(module.Syntax, func(node syntax.Node) bool {
			switch node := node.(type) {
			case *syntax.Literal, *syntax.Ident:
				constant := getIntegerConstant(module, node.(syntax.Expr))
				hasPolynomial = hasPolynomial || constant != nil && containsPolynomial(constant)
			case *syntax.AssignStmt:
				if node.Op == syntax.CIRCUMFLEX_EQ {
					visitXOR(node, node.LHS, node.RHS)
				}
			case *syntax.BinaryExpr:
				if node.Op == syntax.CIRCUMFLEX {
					visitXOR(node, node.X, node.Y)
				}
				if node.Op == syntax.EQL || node.Op == syntax.NEQ {
					isCompared[stripParentheses(node.X)], isCompared[stripParentheses(node.Y)] = true, true
				}
			}
			return true
		})
	}
	return hasPolynomial || len(variableXORs) > 0 && mayRepeatNode(loaded, variableXORs)
}

// containsPolynomial reports whether constant has the bits of the polynomial of CRC-32 or CRC-32C, in either order and at any shift.
func containsPolynomial(constant *big.Int) bool {
	polynomials := []uint32{crc32.IEEE, crc32.Castagnoli, bits.Reverse32(crc32.IEEE), bits.Reverse32(crc32.Castagnoli)}
	return constant.BitLen() > 24 && slices.ContainsFunc(polynomials, func(polynomial uint32) bool {
		return strings.Contains(constant.Text(2), strings.TrimRight(strconv.FormatUint(uint64(polynomial), 2), "0"))
	})
}

// getIntegerConstant returns the value of expression if it is an integer literal or an integer global of module, and otherwise nil.
func getIntegerConstant(module script.Module, expression syntax.Expr) *big.Int {
	switch expression := stripParentheses(expression).(type) {
	case *syntax.Literal:
		if integer, isInteger := expression.Value.(int64); isInteger {
			return big.NewInt(integer)
		}
		integer, _ := expression.Value.(*big.Int)
		return integer
	case *syntax.Ident:
		binding, isBound := expression.Binding.(*resolve.Binding)
		if integer, isInteger := module.Globals[expression.Name].(starlark.Int); isInteger && isBound && binding.Scope == resolve.Global {
			return integer.BigInt()
		}
	}
	return nil
}

func stripParentheses(expression syntax.Expr) syntax.Expr {
	if enclosed, isEnclosed := expression.(*syntax.ParenExpr); isEnclosed {
		return stripParentheses(enclosed.X)
	}
	return expression
}

// mayRepeatNode reports whether one of targets is reachable from a loop, a comprehension, or a recursive, nested or anonymous function.
func mayRepeatNode(loaded *script.Script, targets map[syntax.Node]bool) (mayRepeat bool) {
	findTarget := func(node syntax.Node) bool {
		mayRepeat = mayRepeat || targets[node]
		return !mayRepeat
	}
	for _, module := range loaded.Modules {
		syntax.Walk(module.Syntax, func(node syntax.Node) bool {
			isRepeated := false
			switch node := node.(type) {
			case *syntax.ForStmt, *syntax.WhileStmt, *syntax.Comprehension, *syntax.LambdaExpr:
				isRepeated = true
			case *syntax.DefStmt:
				isRecursive := func(statement syntax.Stmt) bool {
					return slices.Contains(loaded.ListReachableStatements(statement), syntax.Stmt(node))
				}
				isRepeated = !slices.Contains(module.Syntax.Stmts, syntax.Stmt(node)) || slices.ContainsFunc(node.Body, isRecursive)
			}
			if isRepeated {
				syntax.Walk(node, findTarget)
				for _, statement := range loaded.ListReachableStatements(node) {
					syntax.Walk(statement, findTarget)
				}
			}
			return !mayRepeat
		})
	}
	return mayRepeat
}
