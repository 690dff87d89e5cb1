"""The frames with which a simulated gateway follows the model. Its homes need the whole network.

    gateway                  node
    ModelStatus ----------->               every second, to every node
                <----------- ModelOffer
    FileFrame   ----------->               a `FileRequest`
                <----------- FileFrame     a `FileChunk`

Other gateways take a `HomeRegister` at once, so they have nothing to prepare. They may send a
`ShardQuery`, because no head polls a gateway that the active model does not use.
"""

import msgspec

from cellvpp.protocol.messages import FileChunk, FileRequest
from cellvpp.protocol.model_change import ModelId


class ModelStatus(msgspec.Struct, frozen=True, tag=True):
    """A gateway that sends this delays the activation of every model but the one that it names."""

    ready_digest: str


class ModelOffer(msgspec.Struct, frozen=True, tag=True):
    """The newest activated model that a node knows, and the last that it was asked to load."""

    active: ModelId
    proposed: ModelId
    proposal_age_s: float


class FileFrame(msgspec.Struct, frozen=True, tag=True):
    """A message of the nodes' file transfer. Frames are maps, and node messages are arrays."""

    message: FileRequest | FileChunk


class ShardQuery(msgspec.Struct, frozen=True, tag=True):
    """Asks any node for a `ShardList`."""


class ShardList(msgspec.Struct, frozen=True, tag=True):
    """The shards in which the asking gateway has homes, in the newest version that a node knows."""

    model_version: int
    shards: list[int]


GatewayModelFrame = ModelStatus | FileFrame | ShardQuery
NodeModelFrame = ModelOffer | FileFrame
