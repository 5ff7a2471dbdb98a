//go:build !faultinjection

package node

import (
	"time"

	"github.com/pumalo/pumalo/internal/rpc"
)

// installFaultHook has an effect only under the build tag faultinjection, which test/robustness sets.
func (p *process) installFaultHook() {
	p.readWallClock, p.wrapTransport = time.Now, func(transport rpc.Transport) rpc.Transport { return transport }
}
