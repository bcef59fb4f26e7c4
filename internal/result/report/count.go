package report

import (
	"fmt"
	"math/big"
)

// Count is an immutable non-negative integer of any size. Its zero value is 0, and its text form is decimal.
type Count struct{ value *big.Int }

// NewCount returns a Count with a copy of value.
func NewCount(value *big.Int) Count {
	if value.Sign() == 0 {
		return Count{}
	}
	return Count{new(big.Int).Set(value)}
}

// ToInt returns a copy of the value.
func (c Count) ToInt() *big.Int {
	if c.value == nil {
		return new(big.Int)
	}
	return new(big.Int).Set(c.value)
}

// Add returns c + other.
func (c Count) Add(other Count) Count {
	switch {
	case other.IsZero():
		return c
	case c.IsZero():
		return other
	}
	return Count{new(big.Int).Add(c.value, other.value)}
}

// IsZero reports whether c is 0.
func (c Count) IsZero() bool { return c.value == nil }

func (c Count) String() string { return c.ToInt().String() }

// MarshalText implements encoding.TextMarshaler.
func (c Count) MarshalText() ([]byte, error) { return c.ToInt().MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Count) UnmarshalText(text []byte) error {
	value, valid := new(big.Int).SetString(string(text), 10)
	if !valid || value.Sign() < 0 {
		return fmt.Errorf("count %.40q is not a non-negative decimal integer", text)
	}
	*c = NewCount(value)
	return nil
}

// MarshalBinary implements encoding.BinaryMarshaler. Unlike the text form, it takes linear time.
func (c Count) MarshalBinary() ([]byte, error) { return c.ToInt().Bytes(), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (c *Count) UnmarshalBinary(data []byte) error {
	*c = NewCount(new(big.Int).SetBytes(data))
	return nil
}
