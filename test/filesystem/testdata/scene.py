"""Saves scene.blend: a small rotating cube that emits the image texture.png."""
import os

import bpy

scene = bpy.context.scene
scene.render.engine = "CYCLES"
scene.cycles.samples = 1
scene.cycles.use_denoising = False
scene.render.resolution_x = scene.render.resolution_y = 192
scene.render.resolution_percentage = 100
scene.render.filepath = "//frames/beauty.####"
scene.render.image_settings.file_format = "PNG"
scene.render.image_settings.compression = 0  # Too large to be stored inline.
scene.frame_start, scene.frame_end = 1001, 1006

cube = bpy.data.objects["Cube"]
for frame in (1001, 1024):
    cube.rotation_euler.z = (frame - 1001) / 10
    cube.keyframe_insert("rotation_euler", frame=frame)
tree = cube.active_material.node_tree
texture = tree.nodes.new("ShaderNodeTexImage")
texture.image = bpy.data.images.load(os.path.abspath("texture.png"))
texture.image.filepath = "//texture.png"
tree.links.new(texture.outputs["Color"], tree.nodes["Material Output"].inputs["Surface"])
bpy.ops.wm.save_as_mainfile(filepath=os.path.abspath("scene.blend"), relative_remap=False)
