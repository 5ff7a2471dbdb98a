package health

import "fmt"

// Encryption describes the encryption of the disks of the peers that answered, with or without storage.
type Encryption struct {
	IsEnabled bool `json:"is_enabled"`
	// Percent is the mean of the encrypted shares of their disks. It is 100 only without ConvertingPeers.
	Percent         int              `json:"percent"`
	EncryptedPeers  []string         `json:"encrypted_peers,omitempty"`
	ConvertingPeers []ConvertingPeer `json:"converting_peers,omitempty"`
}

// ConvertingPeer describes a peer whose disk may still have plaintext.
type ConvertingPeer struct {
	Name    string `json:"name"`
	HasKey  bool   `json:"has_key"` // it encrypts what it writes
	Percent int    `json:"percent"`
	Error   string `json:"error,omitempty"`
}

// Describe returns a clause for `pumalo status`.
func (e Encryption) Describe() string {
	switch {
	case !e.IsEnabled:
		return "disabled"
	case e.Percent < 100:
		return fmt.Sprintf("converting, %d%% done; %d of the %d answering peers are encrypted", e.Percent, len(e.EncryptedPeers), len(e.EncryptedPeers)+len(e.ConvertingPeers))
	}
	return fmt.Sprintf("all %d answering peers are encrypted", len(e.EncryptedPeers))
}

func (e Encryption) findProblems() (problems problemList) {
	for _, peer := range e.ConvertingPeers {
		if peer.Error != "" && len(problems) < maxListedNameCount {
			problems.add(Warning, "Remove the cause. The peer retries by itself.", "%s cannot encrypt its disk: %s.", peer.Name, peer.Error)
		}
	}
	return problems
}
