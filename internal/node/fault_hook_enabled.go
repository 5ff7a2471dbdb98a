//go:build faultinjection

package node

import "github.com/pumalo/pumalo/internal/faulthook"

func (p *process) installFaultHook() {
	hook := faulthook.Install(p.config.DataDirectory)
	p.readWallClock, p.wrapTransport = hook.ReadWallClock, hook.WrapTransport
}
