// Package guest is how code inside a module calls the node. The node trusts none of it.
package guest

import "harbor/internal/sandbox/abi"

// Ask makes a call whose one argument is an order.
func Ask(call abi.Call, order abi.Order) (reply []byte, replied bool) {
	return Call(call, abi.Bytes(&order), nil, nil)
}

// Number is Ask for a call that replies with a number.
func Number(call abi.Call, order abi.Order) uint64 {
	reply, _ := Call(call, abi.Bytes(&order), nil, nil)
	return abi.Read[uint64](reply)
}

// Is is Ask for a call that says yes by replying.
func Is(call abi.Call, order abi.Order) bool {
	_, replied := Call(call, abi.Bytes(&order), nil, nil)
	return replied
}
