// Keeps the rows of a list in their positions while the pointer is in it.

import { useRef, useState } from "preact/hooks";

/** `layout` is `rows`, or while the pointer is inside, the first `rows` since its entry that were not empty. */
export function useFrozenRows<Row>(rows: Row[]) {
  const [pointer, setPointer] = useState({ isInside: false });
  const layout = useRef(rows);
  if (!pointer.isInside || layout.current.length === 0) layout.current = rows;
  return {
    layout: layout.current,
    pointerHandlers: {
      onPointerEnter: () => setPointer({ isInside: true }),
      onPointerLeave: () => setPointer({ isInside: false }),
    },
    refreshLayout: () => {
      layout.current = rows;
      setPointer({ ...pointer });
    },
  };
}
