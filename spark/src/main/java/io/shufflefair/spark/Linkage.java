package io.shufflefair.spark;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds out at the start whether a Spark still has each class, method and field that the plugin
 * names. The JVM would find out only at the first use, in the middle of a job. The names are read
 * from the plugin's own class files (the JVM's specification, 4.4), so no list can fall behind.
 */
final class Linkage {
  private static final int TEXT = 1, LONG = 5, DOUBLE = 6, CLASS = 7, FIELD = 9, INTERFACE_METHOD = 11;

  /** For each tag of a constant but TEXT, how many bytes follow it. */
  private static final int[] SIZES = {0, 0, 0, 4, 4, 8, 8, 2, 2, 4, 4, 4, 4, 0, 0, 3, 2, 4, 4, 2, 2};

  private final ClassLoader loader;
  private final int[] tags;
  private final String[] texts;
  private final long[] values;

  /** Checks these classes, and all of the plugin's that they lead to. */
  static void check(Class<?>... roots) throws ReflectiveOperationException {
    Deque<Class<?>> unread = new ArrayDeque<>(Arrays.asList(roots));
    Set<Class<?>> seen = new HashSet<>(unread);
    while (!unread.isEmpty()) {
      for (Class<?> named : read(unread.pop()).resolve()) {
        if (named.getName().startsWith("io.shufflefair.") && seen.add(named)) {
          unread.add(named);
        }
      }
    }
  }

  /** Checks that a stand-in passes on each public method of the class that it extends. */
  static void checkOverrides(Class<?> standIn) throws NoSuchMethodException {
    for (Method method : standIn.getSuperclass().getDeclaredMethods()) {
      if (Modifier.isPublic(method.getModifiers()) && !Modifier.isStatic(method.getModifiers())) {
        standIn.getDeclaredMethod(method.getName(), method.getParameterTypes());
      }
    }
  }

  private static Linkage read(Class<?> type) throws ClassNotFoundException {
    String file = "/" + type.getName().replace('.', '/') + ".class";
    try (DataInputStream in = new DataInputStream(new BufferedInputStream(type.getResourceAsStream(file)))) {
      return new Linkage(type.getClassLoader(), in);
    } catch (IOException e) {
      throw new ClassNotFoundException(file, e);
    }
  }

  private Linkage(ClassLoader loader, DataInputStream in) throws IOException {
    this.loader = loader;
    in.readLong(); // the magic number and the version
    tags = new int[in.readUnsignedShort()];
    texts = new String[tags.length];
    values = new long[tags.length];
    for (int i = 1; i < tags.length; i += tags[i] == LONG || tags[i] == DOUBLE ? 2 : 1) {
      tags[i] = in.readUnsignedByte();
      if (tags[i] == TEXT) {
        texts[i] = in.readUTF();
      }
      for (int left = SIZES[tags[i]]; left > 0; left--) {
        values[i] = values[i] << 8 | in.readUnsignedByte();
      }
    }
  }

  /** Returns the classes that the file names, if they have the members that it names. */
  private List<Class<?>> resolve() throws ReflectiveOperationException {
    List<Class<?>> named = new ArrayList<>();
    for (int i = 1; i < tags.length; i++) {
      if (tags[i] == CLASS) {
        named.add(classAt(i));
      } else if (tags[i] >= FIELD && tags[i] <= INTERFACE_METHOD) {
        find(classAt(first(i)), texts[first(second(i))], texts[second(second(i))]);
      }
    }
    return named;
  }

  private int first(int pair) {
    return (int) (values[pair] >> 16);
  }

  private int second(int pair) {
    return (int) (values[pair] & 0xffff);
  }

  private Class<?> classAt(int i) throws ClassNotFoundException {
    return Class.forName(texts[second(i)].replace('/', '.'), false, loader);
  }

  /** Reflection would load the types of all the owner's members, some of which no Spark has. */
  private void find(Class<?> owner, String name, String descriptor) throws NoSuchFieldException, NoSuchMethodException {
    boolean isField = !descriptor.startsWith("(");
    MethodType type = MethodType.fromMethodDescriptorString(isField ? "()" + descriptor : descriptor, loader);
    try {
      if (isField) {
        MethodHandles.lookup().findGetter(owner, name, type.returnType());
      } else if (name.equals("<init>")) {
        MethodHandles.lookup().findConstructor(owner, type);
      } else {
        MethodHandles.lookup().findVirtual(owner, name, type);
      }
    } catch (IllegalAccessException there) {
      // It is static, or only this class may not use it.
    }
  }
}
