package external

const ReleasedLayout = releasedLayout
