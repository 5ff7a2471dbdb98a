//go:build faultinjection

package node

import "github.com/pumalo/pumalo/internal/faulthook"

var installFaultHook = faulthook.Install
