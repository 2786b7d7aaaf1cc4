package tunnel

var ListPeers = listPeers
