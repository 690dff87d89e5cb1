"""Resources: disjoint sets of feeders, each with its own targets, reports and schedule."""

from typing import Final

from cellvpp.protocol.views import View

MAX_RESOURCE_COUNT: Final = 200  # besides the default one; as many deleted ones keep their reports


class ResourceView(View, frozen=True):
    """A resource and those of its feeders that the active model has."""

    name: str
    version: int  # of its last change
    feeders: list[int]
    home_count: int


class ResourceList(View, frozen=True):
    """The default resource, and then the others by name."""

    version: int  # of the last change of any resource
    resources: list[ResourceView]
