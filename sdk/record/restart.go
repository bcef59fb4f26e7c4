package record

import (
	"reflect"
)

// GetFunctionSite returns the first line of a Go function.
func GetFunctionSite(function any) Site { return getSite(reflect.ValueOf(function).Pointer() + 1) }
